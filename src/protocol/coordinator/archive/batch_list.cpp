#include "protocol/coordinator/archive/batch_list.h"

namespace throng {

void BatchList::add_batch(BatchKey key, ByteSpan payload) {
  first_indices_.try_emplace(get_batch_generation(key), get_size());
  keys_.add(key);
  entries_.append_value(
      {get_prefix_checksum(get_size()) + compute_checksum(payload), archive_->append_bytes(payload)});
}

void AssembledHistory::add_batch(ByteSpan payload) {
  const BatchKey key = parse_batch_key(payload);
  if (!history.is_next_batch(key)) return;
  history.apply_batch(payload);
  batches.add_batch(key, payload);
}

void move_to_files(Environment& environment, const std::filesystem::path& directory,
                   const std::vector<std::shared_ptr<ByteArchive::Chunk>>& chunks) {
  for (const auto& chunk : chunks) {
    const auto path = directory / fmt::format("history-{:016x}.tmp", environment.generate_random());
    Scheduler(environment)
        .run_task(
            // Audits and scans do not wait for a hung disk.
            Executor::kDisk,
            [chunk, path, &file_system = environment.get_file_system()] {
              chunk->move_to_file(file_system, path);
              return true;
            },
            [](auto&) {});
  }
}

}  // namespace throng
