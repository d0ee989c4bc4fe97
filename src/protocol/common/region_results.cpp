#include "protocol/common/region_results.h"

#include "base/hash.h"

namespace throng {

RegionResults join_region_results(const std::vector<std::optional<Bytes>>& results) {
  RegionResults joined;
  for (const std::optional<Bytes>& bytes : results) {
    joined.first.add_sizes(bytes ? std::ssize(*bytes) : -1);
    if (!bytes) continue;
    append_value(joined.second, compute_checksum(*bytes));
    append_bytes(joined.second, *bytes);
  }
  return joined;
}

std::vector<std::optional<ByteSpan>> split_region_results(const wire::Response& response, ByteSpan payload) {
  std::vector<std::optional<ByteSpan>> results;
  ByteReader reader(payload);
  for (const int64_t size : response.sizes()) {
    std::optional<ByteSpan>& result = results.emplace_back();
    if (size < 0 || static_cast<uint64_t>(size) + sizeof(uint64_t) > reader.get_remaining().size()) continue;
    const auto checksum = reader.read_value<uint64_t>();
    if (const ByteSpan bytes = reader.read_bytes(size); compute_checksum(bytes) == checksum) result = bytes;
  }
  return results;
}

void send_region_results(const Messenger::Responder& responder, TaskResult<RegionResults>& result) {
  auto& [response, payload] = result.value;
  response.set_error(result.error);
  responder.send_response(std::move(response), share_bytes(std::move(payload)));
}

}  // namespace throng
