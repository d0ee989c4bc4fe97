#include "protocol/coordinator/batch_list.h"

#include "proto/history.pb.h"

namespace throng {

BatchKey parse_batch_key(ByteSpan payload) {
  const auto batch = parse_message<stored::HistoryBatch>(payload);
  return {batch.generation(), batch.sequence()};
}

void BatchList::add_batch(BatchKey key, ByteSpan payload) {
  const uint64_t checksum = compute_checksum(payload);
  indices_[checksum] = entries_.size();
  entries_.push_back({key, get_prefix_checksum(entries_.size()) + checksum, payloads_.append_bytes(payload)});
}

std::optional<size_t> BatchList::find_index(uint64_t checksum) const {
  const auto entry = indices_.find(checksum);
  return entry == indices_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<bool> BatchList::mark_batches(const wire::Inventory& inventory) const {
  std::vector<bool> is_listed(entries_.size());
  for (const uint64_t checksum : inventory.history_checksums()) {
    if (const std::optional<size_t> index = find_index(checksum)) is_listed[*index] = true;
  }
  return is_listed;
}

void AssembledHistory::add_batch(BatchKey key, ByteSpan payload) {
  const size_t size = batches.get_size();
  if (key.second != 0 && (size == 0 || batches.get_key(size - 1) != BatchKey(key.first, key.second - 1)))
    return;
  history.apply_batch(payload);
  batches.add_batch(key, payload);
}

void move_to_files(const LeaderContext& context,
                   const std::vector<std::shared_ptr<ByteArchive::Chunk>>& chunks) {
  Environment& environment = context.environment;
  for (const auto& chunk : chunks) {
    const auto path =
        context.config.world_directory / fmt::format("history-{:016x}.tmp", environment.generate_random());
    Scheduler(environment)
        .run_task(
            Executor::kRead,
            [chunk, path, &file_system = environment.get_file_system()] {
              chunk->move_to_file(file_system, path);
              return true;
            },
            [](auto&) {});
  }
}

}  // namespace throng
