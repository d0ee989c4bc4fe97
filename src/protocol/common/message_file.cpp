#include "protocol/common/message_file.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"

namespace throng {

Bytes encode_message_file(const google::protobuf::MessageLite& message) {
  Bytes body(message.ByteSizeLong());
  {
    google::protobuf::io::ArrayOutputStream array(body.data(), static_cast<int>(body.size()));
    google::protobuf::io::CodedOutputStream stream(&array);
    // Otherwise the order of a map's entries varies.
    stream.SetSerializationDeterministic(true);
    message.SerializeWithCachedSizes(&stream);
  }
  Bytes bytes;
  append_value(bytes, compute_checksum(body));
  append_bytes(bytes, body);
  return bytes;
}

void read_message_file(FileSystem& file_system, const std::filesystem::path& path,
                       const std::function<void(ByteSpan)>& parse) {
  try {
    if (!file_system.has_path(path)) return;
    const Bytes bytes = file_system.read_file(path);
    ByteReader reader(bytes);
    const auto checksum = reader.read_value<uint64_t>();
    if (checksum == compute_checksum(reader.get_remaining())) parse(reader.get_remaining());
  } catch (const std::runtime_error& error) {
    if (is_transient_error(error)) throw;
    spdlog::debug("ignoring {}: {}", path.string(), error.what());
  }
}

}  // namespace throng
