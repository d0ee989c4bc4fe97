#include "storage/record_range.h"

#include <algorithm>
#include <map>

#include "storage/chain.h"
#include "storage/entity_codec.h"
#include "storage/frame_layout.h"

namespace throng {
namespace {

constexpr size_t kMaxRangeBytes = 64 << 20;

/// Verifies `chain`, and makes it start at `first_tick` if it starts earlier. Returns false if it is damaged.
bool trim_chain(std::vector<Frame>& chain, Tick first_tick) {
  try {
    if (!chain.empty() && chain.front().header.tick < first_tick) {
      const size_t offset = first_tick - chain.front().header.tick;
      const std::vector<Entity> entities = decode_chain(std::span(chain).first(offset + 1));
      chain.erase(chain.begin(), chain.begin() + offset);
      Record& record = chain.front().records.front();
      record.header.kind = RecordKind::kSnapshot;
      record.payload.clear();
      encode_snapshot(entities, record.payload);
    }
    decode_chain(chain);
    return true;
  } catch (const CorruptDataError&) {
    return false;
  }
}

/// By region, and then by tick.
using RegionRecords = std::map<uint64_t, std::vector<std::vector<Record>>>;

/// Omits the regions that lack a record.
RegionRecords read_state_records(const SegmentStore& store, const RecordRangeQuery& query,
                                 std::span<const uint64_t> regions) {
  const auto [first_tick, last_tick] = query.ticks;
  RegionRecords records;
  size_t byte_count = 0;
  // Whole chains are read, last first, because a refilled delta does not continue an original record.
  std::map<Tick, std::vector<uint64_t>, std::greater<>> pending = {
      {last_tick, {regions.begin(), regions.end()}}};
  while (!pending.empty()) {
    const auto entry = pending.extract(pending.begin());
    std::vector<std::vector<Frame>> chains = store.read_chains(query.generation, entry.key(), entry.mapped());
    for (size_t index = 0; index < chains.size(); ++index) {
      const uint64_t region = entry.mapped()[index];
      if (!trim_chain(chains[index], first_tick)) {
        records.erase(region);
        continue;
      }
      records[region].resize(last_tick - first_tick + 1);
      for (Frame& frame : chains[index]) {
        byte_count += frame.records.front().payload.size();
        records[region][frame.header.tick - first_tick] = std::move(frame.records);
      }
      if (const Tick tick = chains[index].front().header.tick; tick > first_tick)
        pending[tick - 1].push_back(region);
    }
    if (byte_count > kMaxRangeBytes && first_tick < last_tick) {
      throw UnavailableError("the records of ticks {} to {} exceed {} bytes", first_tick, last_tick,
                             kMaxRangeBytes);
    }
  }
  return records;
}

/// Removes the regions that lack one.
void add_density_records(const SegmentStore& store, const RecordRangeQuery& query, RegionRecords& records) {
  for (Tick tick = query.ticks.first_tick; tick <= query.ticks.last_tick && !records.empty(); ++tick) {
    if (tick % query.density_interval_ticks != 0) continue;
    std::vector<uint64_t> regions;
    for (const auto& [region, ticks] : records) regions.push_back(region);
    std::vector<std::optional<Bytes>> payloads = store.read_densities(query.generation, tick, regions);
    for (size_t index = 0; index < regions.size(); ++index) {
      if (std::optional<Bytes>& payload = payloads[index]; !payload) {
        records.erase(regions[index]);
      } else if (!payload->empty()) {
        records.at(regions[index])[tick - query.ticks.first_tick].push_back(
            {{regions[index], RecordKind::kDensity}, std::move(*payload)});
      }
    }
  }
}

}  // namespace

std::vector<std::optional<Bytes>> read_record_ranges(const SegmentStore& store, const RecordRangeQuery& query,
                                                     std::span<const uint64_t> regions) {
  RegionRecords records = read_state_records(store, query, regions);
  add_density_records(store, query, records);
  std::vector<std::optional<Bytes>> results(regions.size());
  for (size_t index = 0; index < regions.size(); ++index) {
    const auto entry = records.extract(regions[index]);
    if (entry.empty()) continue;
    std::vector<Record> sequence;
    for (std::vector<Record>& tick : entry.mapped()) std::ranges::move(tick, std::back_inserter(sequence));
    results[index] = encode_frame({.generation = query.generation, .tick = query.ticks.first_tick}, sequence);
  }
  return results;
}

std::vector<std::vector<Record>> parse_record_range(ByteSpan bytes, uint64_t region, Tick tick_count) {
  std::vector<std::vector<Record>> ticks;
  for (const DirectoryEntry& entry : verify_frame(bytes).second) {
    if (entry.header.region != region || (ticks.empty() && entry.header.kind != RecordKind::kSnapshot))
      throw CorruptDataError(
          "the records of region {:x} do not start with its snapshot, or include another's", region);
    if (entry.header.is_state()) ticks.emplace_back();
    const ByteSpan payload = bytes.subspan(entry.offset, entry.size);
    ticks.back().push_back({entry.header, {payload.begin(), payload.end()}});
  }
  if (ticks.size() != tick_count)
    throw CorruptDataError("region {:x} has the records of {} ticks, expected {}", region, ticks.size(),
                           tick_count);
  return ticks;
}

}  // namespace throng
