#pragma once

#include <unordered_map>

#include "protocol/coordinator/leader_context.h"

namespace throng {

/// Generation and sequence: the order in which batches apply.
using BatchKey = std::pair<Generation, uint64_t>;

/// Throws CorruptDataError.
BatchKey parse_batch_key(ByteSpan payload);

/// The encoded history batches of a run, in order.
class BatchList {
 public:
  void add_batch(BatchKey key, ByteSpan payload);

  size_t get_size() const { return entries_.size(); }
  BatchKey get_key(size_t index) const { return entries_[index].key; }
  /// Valid until the next add_batch.
  MappedBytes get_payload(size_t index) const { return payloads_.get_bytes(entries_[index].range); }
  /// Of the batch whose payload has `checksum`.
  std::optional<size_t> find_index(uint64_t checksum) const;
  /// For each batch, whether `inventory` lists it.
  std::vector<bool> mark_batches(const wire::Inventory& inventory) const;
  /// Identifies the first `count` batches.
  uint64_t get_prefix_checksum(size_t count) const {
    return count == 0 ? 0 : entries_[count - 1].prefix_checksum;
  }
  auto take_full_chunks() { return payloads_.take_full_chunks(); }

 private:
  struct Entry {
    BatchKey key;
    uint64_t prefix_checksum = 0;
    ByteArchive::Range range;
  };

  ByteArchive payloads_;
  std::vector<Entry> entries_;
  std::unordered_map<uint64_t, size_t> indices_;
};

/// Batches, and the history that they give.
struct AssembledHistory {
  BatchList batches;
  History history;

  /// `key` is above those so far. The batch is omitted if an earlier one of its generation is missing,
  /// because its ticks may depend on a layout in that one. Throws CorruptDataError.
  void add_batch(BatchKey key, ByteSpan payload);
};

/// Moves `chunks` out of the heap in the background; those that cannot be written stay there.
void move_to_files(const LeaderContext& context,
                   const std::vector<std::shared_ptr<ByteArchive::Chunk>>& chunks);

}  // namespace throng
