#include "routing/queue_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "routing/route_graph.h"

// The bytes are varints. Two lists of tolls come first, each after its size: those in force and the announced
// ones. A toll is the increment of the passage, then its cost. Each row follows: the increment of the
// passage, the number of bins, and each bin's cost.

namespace throng {
namespace {

/// A key is a passage and a bin. Pedestrians beyond the last bin, at 1,088 m, are not counted.
constexpr int kBinBits = 6;
constexpr uint32_t kBinCount = 1 << kBinBits;
/// A sum is a count, below the sum of the speed deficits in 1 / kSpeedScale of the free speed.
constexpr int kCountBits = 26;
constexpr float kSpeedScale = 64;
/// The walking speed in a bin counts between these shares of the free speed.
constexpr float kMaxSpeedShare = 0.85F;
constexpr float kMinSpeedShare = 0.02F;
/// The unit of the encoded costs, and their limit.
constexpr uint32_t kCostUnit = 250;
constexpr uint32_t kMaxCost = 200000000;
/// Shorter queues are left out of the rows, and of the tolls.
constexpr float kMinRowWait = 1000;
constexpr uint32_t kMinToll = 2000;

/// The bins widen with the distance.
float get_bin_start(uint32_t bin) {
  return static_cast<float>(1000 * bin + 250 * bin * bin);
}

uint32_t find_bin(float distance) {
  return static_cast<uint32_t>(std::sqrt(4 + distance / 250) - 2);
}

/// The cost of passing from the end of `bin`, given that from its start and that of getting through it.
float advance_boundary_cost(float start_cost, uint32_t bin, uint64_t encoded_bin_cost) {
  return std::max(get_bin_start(bin + 1), start_cost + static_cast<float>(encoded_bin_cost * kCostUnit));
}

uint64_t encode_cost(float cost) {
  return std::lround(std::min<float>(cost, kMaxCost) / kCostUnit);
}

/// The time until the pedestrians in a bin have passed at `capacity`, or the time of walking through it at
/// their speed, whichever is longer.
float compute_bin_cost(uint32_t bin, uint64_t sum, float capacity) {
  const auto count = static_cast<float>(sum & ((1 << kCountBits) - 1));
  const float deficit = static_cast<float>(sum >> kCountBits) / kSpeedScale;
  // Half a pedestrian at full speed keeps a single one from looking like a jam.
  const float speed_share = std::max(1 - deficit / (count + 0.5F), kMinSpeedShare);
  const float walking_cost =
      speed_share < kMaxSpeedShare ? (get_bin_start(bin + 1) - get_bin_start(bin)) / speed_share : 0;
  return std::max(count / capacity * kTypicalSpeedMmPerS, walking_cost);
}

/// The encoded costs of the bins of one passage.
struct EncodedRow {
  std::vector<uint64_t> bin_costs;
  float max_wait = 0;
};

EncodedRow encode_row(std::span<const KeyedSums::Entry> sums, float capacity) {
  EncodedRow row;
  float cost = 0;
  for (const auto& [key, sum] : sums) {
    const uint32_t bin = key % kBinCount;
    const uint64_t bin_cost = encode_cost(compute_bin_cost(bin, sum, capacity));
    cost = advance_boundary_cost(std::max(cost, get_bin_start(bin)), bin, bin_cost);
    const float wait = cost - get_bin_start(bin + 1);
    if (wait == 0) continue;
    row.bin_costs.resize(bin);
    row.bin_costs.push_back(bin_cost);
    row.max_wait = std::max(row.max_wait, wait);
  }
  return row;
}

/// Advances `passage` by the next increment of `reader`.
void read_passage(ByteReader& reader, size_t passage_count, uint64_t& passage) {
  passage += reader.read_varint();
  if (passage >= passage_count)
    throw CorruptDataError("the queue table names passage {} of {}", passage, passage_count);
}

uint64_t read_encoded_cost(ByteReader& reader) {
  return std::min<uint64_t>(reader.read_varint(), kMaxCost / kCostUnit);
}

struct Toll {
  uint32_t passage = 0;
  uint32_t cost = 0;
};

/// Ordered by passage.
using TollList = std::vector<Toll>;

ByteSpan read_toll_bytes(ByteReader& reader) {
  return reader.get_remaining().empty() ? ByteSpan() : reader.read_bytes(reader.read_varint());
}

TollList decode_toll_list(ByteSpan bytes, size_t passage_count) {
  TollList tolls;
  ByteReader reader(bytes);
  for (uint64_t passage = 0; !reader.get_remaining().empty();) {
    read_passage(reader, passage_count, passage);
    tolls.push_back(
        {static_cast<uint32_t>(passage), static_cast<uint32_t>(read_encoded_cost(reader) * kCostUnit)});
  }
  return tolls;
}

Bytes encode_toll_list(const TollList& tolls) {
  Bytes bytes;
  uint32_t last_passage = 0;
  for (const auto& [passage, cost] : tolls) {
    if (cost < kMinToll) continue;
    append_varint(bytes, passage - std::exchange(last_passage, passage));
    append_varint(bytes, encode_cost(static_cast<float>(cost)));
  }
  return bytes;
}

TollList average_tolls(const TollList& first, const TollList& second) {
  TollList merged;
  std::ranges::merge(first, second, std::back_inserter(merged), {}, &Toll::passage, &Toll::passage);
  TollList means;
  for (const Toll& toll : merged) {
    if (means.empty() || means.back().passage != toll.passage) means.push_back({toll.passage});
    means.back().cost += toll.cost;
  }
  for (Toll& toll : means) toll.cost /= 2;
  return means;
}

}  // namespace

void add_queue_sample(uint32_t passage, uint32_t distance, float speed_share, uint32_t count,
                      KeyedSums& sums) {
  const uint32_t bin = find_bin(static_cast<float>(distance));
  const uint64_t deficit = std::lround(std::clamp(1 - speed_share, 0.0F, 2.0F) * kSpeedScale);
  if (bin < kBinCount)
    sums.add_term(uint64_t{passage} << kBinBits | bin, count * (deficit << kCountBits | 1));
}

Bytes encode_queue_table(std::span<const KeyedSums::Entry> sums, std::span<const float> capacities,
                         ByteSpan previous_bytes, TollUpdate toll_update) {
  Bytes rows;
  TollList tolls;
  uint64_t last_row_passage = 0;
  while (!sums.empty()) {
    const uint64_t passage = sums.front().key >> kBinBits;
    if (passage >= capacities.size())
      throw CorruptDataError("a queue sum names passage {} of {}", passage, capacities.size());
    const auto end = std::ranges::find_if(
        sums, [&](const KeyedSums::Entry& entry) { return entry.key >> kBinBits != passage; });
    const EncodedRow row = encode_row({sums.begin(), end}, capacities[passage]);
    sums = {end, sums.end()};
    if (row.max_wait < kMinRowWait) continue;
    append_varint(rows, passage - std::exchange(last_row_passage, passage));
    append_varint(rows, row.bin_costs.size());
    for (const uint64_t cost : row.bin_costs) append_varint(rows, cost);
    tolls.push_back(
        {static_cast<uint32_t>(passage), static_cast<uint32_t>(std::min<float>(row.max_wait, kMaxCost))});
  }
  ByteReader previous(previous_bytes);
  ByteSpan active_tolls = read_toll_bytes(previous);
  ByteSpan announced_tolls = read_toll_bytes(previous);
  Bytes new_tolls;
  if (toll_update == TollUpdate::kReplace) {
    active_tolls = new_tolls = encode_toll_list(tolls);
  } else if (toll_update == TollUpdate::kAnnounce) {
    // Old tolls make whole streams swing between two routes unless they are damped.
    if (!announced_tolls.empty())
      tolls = average_tolls(tolls, decode_toll_list(announced_tolls, capacities.size()));
    new_tolls = encode_toll_list(tolls);
    active_tolls = std::exchange(announced_tolls, new_tolls);
  }
  Bytes bytes;
  for (const ByteSpan list : {active_tolls, announced_tolls}) {
    append_varint(bytes, list.size());
    append_bytes(bytes, list);
  }
  if (rows.empty() && bytes == Bytes{0, 0}) return {};
  append_bytes(bytes, rows);
  return bytes;
}

std::vector<uint32_t> decode_tolls(ByteSpan bytes, size_t passage_count) {
  std::vector<uint32_t> tolls(passage_count);
  for (const auto& [passage, cost] : decode_toll_list(bytes, passage_count)) tolls[passage] = cost;
  return tolls;
}

QueueTable::QueueTable(ByteSpan bytes, size_t passage_count) {
  ByteReader reader(bytes);
  append_bytes(toll_bytes, read_toll_bytes(reader));
  append_bytes(announced_toll_bytes, read_toll_bytes(reader));
  if (reader.get_remaining().empty()) return;
  row_blocks_.resize(passage_count / kBlockSize + 1);
  for (uint64_t passage = 0; !reader.get_remaining().empty();) {
    const uint64_t last_passage = passage;
    read_passage(reader, passage_count, passage);
    if (!row_offsets_.empty() && passage <= last_passage)
      throw CorruptDataError("the queue table has passage {} after {}", passage, last_passage);
    const uint64_t bin_count = reader.read_varint();
    if (bin_count > kBinCount) throw CorruptDataError("a row of the queue table has {} bins", bin_count);
    RowBlock& block = row_blocks_[passage / kBlockSize];
    if (block.row_mask == 0) block.first_row = row_offsets_.size();
    block.row_mask |= 1U << (passage % kBlockSize);
    row_offsets_.push_back(boundary_costs_.size());
    boundary_costs_.push_back(0);
    for (uint32_t bin = 0; bin < bin_count; ++bin)
      boundary_costs_.push_back(
          advance_boundary_cost(boundary_costs_.back(), bin, read_encoded_cost(reader)));
  }
  row_offsets_.push_back(boundary_costs_.size());
}

float QueueTable::compute_wait(uint32_t passage, float distance) const {
  if (row_blocks_.empty()) return 0;
  const RowBlock& block = row_blocks_[passage / kBlockSize];
  const uint32_t bit = 1U << (passage % kBlockSize);
  if ((block.row_mask & bit) == 0) return 0;
  const uint32_t row = block.first_row + std::popcount(block.row_mask & (bit - 1));
  const std::span<const float> costs =
      std::span(boundary_costs_).first(row_offsets_[row + 1]).subspan(row_offsets_[row]);
  const uint32_t bin = find_bin(distance);
  if (bin + 1 >= costs.size()) return std::max(costs.back() - distance, 0.0F);
  const float share = (distance - get_bin_start(bin)) / (get_bin_start(bin + 1) - get_bin_start(bin));
  return std::max(costs[bin] + share * (costs[bin + 1] - costs[bin]) - distance, 0.0F);
}

}  // namespace throng
