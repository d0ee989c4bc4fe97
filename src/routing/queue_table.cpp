#include "routing/queue_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "routing/lazy_pointer.h"
#include "routing/route_graph.h"

// The bytes are varints. Two lists of tolls come first, each after its size: those in force and the announced
// ones. A toll is the increment of the passage, then its cost. Each page that has rows follows: the
// increment of its last row's passage, its size, and its rows. A row is the increment of the passage, at
// first from the start of the page, the number of bins, and each bin's cost.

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
constexpr uint32_t kPagePassageCount = 512;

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
  // Equal to std::lround, without its call.
  return (static_cast<uint32_t>(2 * (std::min<float>(cost, kMaxCost) / kCostUnit)) + 1) / 2;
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

/// Overwrites `row`.
void encode_row(std::span<const KeyedSums::Entry> sums, float capacity, EncodedRow& row) {
  row.bin_costs.clear();
  row.max_wait = 0;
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
}

/// Encodes ascending rows as pages.
class PageWriter {
 public:
  void add_row(uint64_t passage, std::span<const uint64_t> bin_costs) {
    if (passage / kPagePassageCount != last_passage_ / kPagePassageCount) finish_page();
    append_varint(rows_, rows_.empty() ? passage % kPagePassageCount : passage - last_passage_);
    last_passage_ = passage;
    append_varint(rows_, bin_costs.size());
    for (const uint64_t cost : bin_costs) append_varint(rows_, cost);
  }

  Bytes take_pages() {
    finish_page();
    return std::move(pages_);
  }

 private:
  void finish_page() {
    if (rows_.empty()) return;
    append_varint(pages_, last_passage_ - std::exchange(last_page_passage_, last_passage_));
    append_varint(pages_, rows_.size());
    append_bytes(pages_, rows_);
    rows_.clear();
  }

  Bytes pages_;
  Bytes rows_;
  uint64_t last_passage_ = 0;
  uint64_t last_page_passage_ = 0;
};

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
  PageWriter writer;
  TollList tolls;
  EncodedRow row;
  while (!sums.empty()) {
    const uint64_t passage = sums.front().key >> kBinBits;
    if (passage >= capacities.size())
      throw CorruptDataError("a queue sum names passage {} of {}", passage, capacities.size());
    const auto end = std::ranges::find_if(
        sums, [&](const KeyedSums::Entry& entry) { return entry.key >> kBinBits != passage; });
    encode_row({sums.begin(), end}, capacities[passage], row);
    sums = {end, sums.end()};
    if (row.max_wait < kMinRowWait) continue;
    writer.add_row(passage, row.bin_costs);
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
  const Bytes pages = writer.take_pages();
  if (pages.empty() && bytes == Bytes{0, 0}) return {};
  append_bytes(bytes, pages);
  return bytes;
}

std::vector<uint32_t> decode_tolls(ByteSpan bytes, size_t passage_count) {
  std::vector<uint32_t> tolls(passage_count);
  for (const auto& [passage, cost] : decode_toll_list(bytes, passage_count)) tolls[passage] = cost;
  return tolls;
}

struct QueueTable::DecodedPage {
  /// Tells which of kBlockSize consecutive passages have a row.
  struct RowBlock {
    uint32_t row_mask = 0;
    /// The index of the first of those rows.
    uint32_t first_row = 0;
  };
  static constexpr uint32_t kBlockSize = 32;

  explicit DecodedPage(ByteSpan bytes) {
    ByteReader reader(bytes);
    boundary_costs.reserve(bytes.size());
    for (uint64_t offset = 0; !reader.get_remaining().empty();) {
      const uint64_t last_offset = offset;
      read_passage(reader, kPagePassageCount, offset);
      if (!row_offsets.empty() && offset <= last_offset)
        throw CorruptDataError("a page of the queue table has passage {} after {}", offset, last_offset);
      const uint64_t bin_count = reader.read_varint();
      if (bin_count > kBinCount) throw CorruptDataError("a row of the queue table has {} bins", bin_count);
      RowBlock& block = row_blocks[offset / kBlockSize];
      if (block.row_mask == 0) block.first_row = row_offsets.size();
      block.row_mask |= 1U << (offset % kBlockSize);
      row_offsets.push_back(boundary_costs.size());
      boundary_costs.push_back(0);
      for (uint32_t bin = 0; bin < bin_count; ++bin)
        boundary_costs.push_back(
            advance_boundary_cost(boundary_costs.back(), bin, read_encoded_cost(reader)));
    }
    row_offsets.push_back(boundary_costs.size());
  }

  /// Empty if the passage at `offset` in the page has no row.
  std::span<const float> find_row(uint32_t offset) const {
    const RowBlock& block = row_blocks[offset / kBlockSize];
    const uint32_t bit = 1U << (offset % kBlockSize);
    if ((block.row_mask & bit) == 0) return {};
    const uint32_t row = block.first_row + std::popcount(block.row_mask & (bit - 1));
    return std::span(boundary_costs).first(row_offsets[row + 1]).subspan(row_offsets[row]);
  }

  std::array<RowBlock, kPagePassageCount / kBlockSize> row_blocks{};
  /// Row i is `boundary_costs` from row_offsets[i] up to the next offset.
  std::vector<uint32_t> row_offsets;
  /// The cost, walking included, of passing from each boundary of the distance bins.
  std::vector<float> boundary_costs;
};

struct QueueTable::Pages {
  struct Page {
    /// Within `bytes`.
    ByteSpan rows;
    LazyPointer<DecodedPage> decoded;
  };

  Pages(ByteSpan page_bytes, size_t passage_count)
      : bytes(page_bytes.begin(), page_bytes.end()), pages(passage_count / kPagePassageCount + 1) {
    ByteReader reader(bytes);
    for (uint64_t last_passage = 0; !reader.get_remaining().empty();) {
      read_passage(reader, passage_count, last_passage);
      pages[last_passage / kPagePassageCount].rows = reader.read_bytes(reader.read_varint());
    }
  }

  const Bytes bytes;
  std::vector<Page> pages;
};

QueueTable::QueueTable(ByteSpan bytes, size_t passage_count) {
  ByteReader reader(bytes);
  append_bytes(toll_bytes, read_toll_bytes(reader));
  append_bytes(announced_toll_bytes, read_toll_bytes(reader));
  if (!reader.get_remaining().empty())
    pages_ = std::make_shared<const Pages>(reader.get_remaining(), passage_count);
}

float QueueTable::compute_wait(uint32_t passage, float distance) const {
  if (pages_ == nullptr) return 0;
  const Pages::Page& page = pages_->pages[passage / kPagePassageCount];
  const std::span<const float> costs =
      page.decoded.ensure_value([&] { return std::make_unique<DecodedPage>(page.rows); })
          ->find_row(passage % kPagePassageCount);
  if (costs.empty()) return 0;
  const uint32_t bin = find_bin(distance);
  if (bin + 1 >= costs.size()) return std::max(costs.back() - distance, 0.0F);
  const float share = (distance - get_bin_start(bin)) / (get_bin_start(bin + 1) - get_bin_start(bin));
  return std::max(costs[bin] + share * (costs[bin + 1] - costs[bin]) - distance, 0.0F);
}

}  // namespace throng
