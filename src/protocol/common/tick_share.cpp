#include "protocol/common/tick_share.h"

#include <array>

// Each share is its tick; a bit mask of the scalars that have changed; their differences; a bit mask of
// its lists of counts that are not empty; and those lists. All are varints.

namespace throng {
namespace {

/// Pointers to the 64-bit values of `share`. Those that change most often come first, for a short mask.
template <typename Share>
auto list_scalars(Share& share) {
  auto& summary = share.summary;
  auto& tally = summary.tally;
  using Pointer = decltype(&share.region_count);
  const auto get_position = [&](size_t axis) { return reinterpret_cast<Pointer>(&tally.position_sum[axis]); };
  return std::array{&summary.state.digest.low,
                    &summary.state.digest.high,
                    &summary.stored_bytes,
                    &summary.candidate_count,
                    &summary.ghost_count,
                    &summary.ghost_bytes,
                    &summary.state.entity_count,
                    &summary.state.agent_count,
                    &summary.state.id_hash_sum,
                    &tally.active_count,
                    &tally.birth_count,
                    &tally.removal_count,
                    &tally.id_hash_change,
                    &tally.trapped_count,
                    &tally.trapped_spawn_point_count,
                    &tally.neighbor_count,
                    &tally.advancing_count,
                    get_position(0),
                    get_position(1),
                    get_position(2),
                    &share.region_count,
                    &share.region_key_hash};
}

void visit_sparse_counts(auto& share, const auto& visit) {
  auto& tally = share.summary.tally;
  visit(tally.exit_counts);
  visit(tally.door_counts);
  visit(tally.cohort_removal_counts);
}

static_assert(sizeof(StepTally) + sizeof(StateSummary) == 16 * sizeof(uint64_t) + 3 * sizeof(SparseCounts),
              "list_scalars or visit_sparse_counts lacks a field");

}  // namespace

TickShare& TickShare::operator+=(const TickShare& other) {
  summary.state += other.summary.state;
  summary.tally += other.summary.tally;
  summary.candidate_count += other.summary.candidate_count;
  summary.ghost_count += other.summary.ghost_count;
  summary.ghost_bytes += other.summary.ghost_bytes;
  summary.stored_bytes += other.summary.stored_bytes;
  region_count += other.region_count;
  region_key_hash += other.region_key_hash;
  return *this;
}

Bytes encode_tick_shares(std::span<const TickShare> shares) {
  Bytes bytes;
  const TickShare zero;
  const TickShare* previous = &zero;
  for (const TickShare& share : shares) {
    append_varint(bytes, Tick(share.summary.tick - previous->summary.tick));
    const auto values = list_scalars(share);
    const auto previous_values = list_scalars(*std::exchange(previous, &share));
    uint64_t mask = 0;
    for (size_t index = 0; index < values.size(); ++index)
      mask |= uint64_t{*values[index] != *previous_values[index]} << index;
    append_varint(bytes, mask);
    for (size_t index = 0; index < values.size(); ++index) {
      const uint64_t difference = *values[index] - *previous_values[index];
      if (difference != 0) append_varint(bytes, (difference << 1) ^ (0 - (difference >> 63)));
    }
    uint64_t list_mask = 0;
    int list_index = 0;
    visit_sparse_counts(share, [&](const auto& counts) {
      list_mask |= uint64_t{!counts.get_entries().empty()} << list_index++;
    });
    append_varint(bytes, list_mask);
    visit_sparse_counts(share, [&](const auto& counts) {
      if (counts.get_entries().empty()) return;
      append_varint(bytes, counts.get_entries().size());
      uint64_t previous_index = 0;
      for (const auto& [index, count] : counts.get_entries()) {
        append_varint(bytes, index - std::exchange(previous_index, index));
        append_varint(bytes, count);
      }
    });
  }
  return bytes;
}

void decode_tick_shares(ByteSpan bytes, const std::function<void(const TickShare&)>& visit) {
  TickShare share;
  const auto values = list_scalars(share);
  for (ByteReader reader(bytes); !reader.get_remaining().empty(); visit(share)) {
    share.summary.tick += static_cast<Tick>(reader.read_varint());
    uint64_t mask = reader.read_varint();
    if (mask >> values.size() != 0) throw CorruptDataError("a tick's share has the field mask {:#x}", mask);
    for (; mask != 0; mask &= mask - 1) {
      const uint64_t zigzag = reader.read_varint();
      *values[std::countr_zero(mask)] += (zigzag >> 1) ^ (0 - (zigzag & 1));
    }
    uint64_t list_mask = reader.read_varint();
    visit_sparse_counts(share, [&](SparseCounts& counts) {
      counts = {};
      if ((std::exchange(list_mask, list_mask >> 1) & 1) == 0) return;
      uint32_t index = 0;
      for (uint64_t entry_count = reader.read_varint(); entry_count > 0; --entry_count) {
        index += static_cast<uint32_t>(reader.read_varint());
        counts.add_count(index, static_cast<uint32_t>(reader.read_varint()));
      }
    });
    if (list_mask != 0) throw CorruptDataError("a tick's share has an unknown list of counts");
  }
}

}  // namespace throng
