#include "protocol/node/slices/slice_server.h"

#include "base/hash.h"

namespace throng {
namespace {

/// The serialized Slices for `items`. Throws CorruptDataError.
Bytes encode_requested_slices(const SlicedTable& table, const wire::SliceItems& items, ThreadPool& pool) {
  const size_t patch_count = table.table->router->get_field_context().patch_index.get_graph().patches.size();
  std::vector<PatchList> patch_lists;
  for (const std::string& bytes : items.patch_lists()) {
    ByteReader reader(view_as_bytes(bytes));
    patch_lists.push_back(read_patch_list(reader, patch_count));
  }
  wire::Slices slices;
  for (const wire::SliceItems::Item& item : items.items()) {
    const uint32_t max_list = std::max(item.patch_list(), item.covered_patch_list());
    if (item.field() >= table.fields.size() || max_list >= patch_lists.size()) {
      throw CorruptDataError("a slice request names field {} of {} and patch list {} of {}", item.field(),
                             table.fields.size(), max_list, patch_lists.size());
    }
    slices.add_slices();
  }
  pool.run_loop(items.items_size(), [&](size_t index, size_t) {
    const wire::SliceItems::Item& item = items.items(static_cast<int>(index));
    *slices.mutable_slices(static_cast<int>(index)) =
        view_as_text(table.fields[item.field()].costs->encode_slice(
            patch_lists[item.patch_list()], patch_lists[item.covered_patch_list()], item.is_unbounded()));
  });
  return serialize_message(slices);
}

}  // namespace

uint64_t compute_definition_checksum(const RunDefinition& definition) {
  return compute_checksum(view_as_bytes(serialize_run_definition(definition)));
}

SliceServer::SliceServer(Environment& environment, const RunDefinition& definition)
    : environment_(environment),
      definition_checksum_(compute_definition_checksum(definition)),
      scheduler_(environment) {}

void SliceServer::set_tables(SlicedTables tables, Tick min_first_tick) {
  tables_ = std::move(tables);
  min_first_tick_ = min_first_tick;
  std::erase_if(waiting_requests_, [this](const Request& request) { return answer_request(request); });
}

void SliceServer::serve_request(const wire::SliceRequest& header, SharedBytes items,
                                Messenger::Responder responder) {
  if (header.definition_checksum() != definition_checksum_)
    return responder.send_status("the node has another run definition");
  const Time now = scheduler_.get_time();
  while (!waiting_requests_.empty() && waiting_requests_.front().deadline < now)
    waiting_requests_.pop_front();
  Request request = {header, std::move(items), std::move(responder), now + kSliceCallTimeout};
  if (!answer_request(request)) waiting_requests_.push_back(std::move(request));
}

bool SliceServer::answer_request(const Request& request) {
  const Tick first_tick = request.header.table_first_tick();
  const auto entry = tables_.find(first_tick);
  if (entry == tables_.end() && first_tick >= min_first_tick_) return false;
  if (entry == tables_.end() || entry->second->checksum != request.header.table_checksum()) {
    request.responder.send_status(fmt::format("the node has no table with checksum {:016x} for tick {}",
                                              request.header.table_checksum(), first_tick));
    return true;
  }
  scheduler_.run_task(
      Executor::kSearches,
      [table = entry->second, items = request.items, &environment = environment_] {
        return encode_requested_slices(*table, parse_message<wire::SliceItems>(*items),
                                       environment.get_executor_pool(Executor::kSearches));
      },
      [responder = request.responder](TaskResult<Bytes>& result) { responder.send_payload(result); });
  return true;
}

}  // namespace throng
