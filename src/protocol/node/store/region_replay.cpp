#include "protocol/node/store/region_replay.h"

#include <spdlog/spdlog.h>

#include "storage/chain.h"
#include "storage/frame_layout.h"

namespace throng {
namespace {

/// Exceeds a block plus the longest interval between retained ticks.
constexpr Tick kMaxReplayTickCount = 1024;

}  // namespace

struct RegionReplay::Neighborhood {
  std::vector<std::pair<Box3, const std::vector<Entity>*>> regions;
  std::vector<Entity> wide_entities;

  void add_region(const Box3& box, const std::vector<Entity>& entities) {
    regions.emplace_back(box, &entities);
    std::ranges::copy_if(entities, std::back_inserter(wide_entities), &Entity::is_wide);
  }

  /// The entities in `box` after the step from `tick`.
  std::vector<Entity> step_box(const Model& model, Tick tick, const CongestionTable& table, const Box3& box,
                               StepWorkspace& workspace) const {
    const Reach reach = model.get_reach();
    const Box3 narrow_box = box.get_grown(reach.max_displacement_mm);
    const Box3 wide_box = box.get_grown(std::max(reach.max_displacement_mm, reach.max_wide_displacement_mm));
    const Box3 narrow_halo_box = wide_box.get_grown(kInteractionRangeMm);
    const Box3 wide_halo_box = wide_box.get_grown(std::max(kInteractionRangeMm, reach.wide_range_mm));
    std::vector<Entity> owned;
    std::vector<Entity> halo;
    for (const auto& [region_box, entities] : regions) {
      if (!region_box.intersects(narrow_halo_box)) continue;
      for (const Entity& entity : *entities) {
        if (!entity.is_wide() && narrow_halo_box.contains(entity.position))
          (narrow_box.contains(entity.position) ? owned : halo).push_back(entity);
      }
    }
    for (const Entity& entity : wide_entities) {
      if (wide_halo_box.contains(entity.position))
        (wide_box.contains(entity.position) ? owned : halo).push_back(entity);
    }
    if (owned.empty()) return {};
    StepOutput output;
    model.step_entities(tick, table, owned, halo, workspace, output);
    remove_entities(output.next, output.removed_indices);
    output.next.insert(output.next.end(), output.births.begin(), output.births.end());
    std::erase_if(output.next, [&](const Entity& entity) { return !box.contains(entity.position); });
    return std::move(output.next);
  }
};

RegionReplay::RegionReplay(std::shared_ptr<const Model> model, wire::RefillRequest request,
                           std::span<const wire::FetchedFrames> fetched)
    : model_(std::move(model)),
      request_(std::move(request)),
      density_grid_(choose_density_grid(parse_catalog_header(model_->get_world().get_catalog_bytes()))),
      tick_(request_.first_tick()) {
  for (const wire::RefillRequest::Phase& phase : request_.phases()) {
    if (uint64_t{phase.last_tick()} >= uint64_t{tick_} + kMaxReplayTickCount)
      throw CorruptDataError("a refill from tick {} cannot reach tick {}", tick_, phase.last_tick());
    Phase decoded{Generation(phase.generation()), phase.last_tick(),
                  decode_layout(view_as_bytes(phase.lost_layout())),
                  decode_layout(view_as_bytes(phase.source_layout()))};
    (decoded.last_tick < tick_ ? previous_phase_ : phases_.emplace_back()) = std::move(decoded);
  }
  for (size_t index = 0; index < fetched.size(); ++index) {
    add_records(index, view_as_bytes(fetched[index].frames()));
    digest_ += {fetched[index].digest_low(), fetched[index].digest_high()};
  }
}

void RegionReplay::add_records(size_t fetch_index, ByteSpan frames) {
  visit_frames(frames, [&](ByteSpan frame) {
    const auto [header, entries] = verify_frame(frame);
    for (const DirectoryEntry& entry : entries) {
      if (!entry.header.is_state()) continue;
      const ByteSpan payload = frame.subspan(entry.offset, entry.size);
      records_.emplace(header.tick,
                       StoredRecord{2 * fetch_index + (header.epoch == kRefillEpoch ? 1 : 0),
                                    {header, {{entry.header, {payload.begin(), payload.end()}}}}});
    }
  });
}

RegionReplay::Neighborhood RegionReplay::load_previous_tick() {
  while (!records_.empty() && records_.begin()->first < tick_) {
    const auto [chain_index, frame] = std::move(records_.extract(records_.begin()).mapped());
    const RecordHeader& record = frame.records.front().header;
    RegionState& state = stored_states_[{frame.header.generation, record.region}][chain_index];
    if (record.kind == RecordKind::kSnapshot ||
        (state.tick != kNoTick && state.tick + 1 == frame.header.tick))
      state = {frame.header.tick, decode_chain({&frame, 1}, std::move(state.entities))};
  }
  Neighborhood neighborhood;
  for (const RegionPlacement& region : previous_phase_.lost.regions)
    neighborhood.add_region(region.box, lost_regions_[{previous_phase_.generation, region.key}].entities);
  for (const RegionPlacement& region : previous_phase_.sources.regions) {
    const auto& states = stored_states_[{previous_phase_.generation, region.key}];
    const auto state =
        std::ranges::find(states, tick_ - 1, [](const auto& entry) { return entry.second.tick; });
    if (state == states.end())
      throw CorruptDataError("region {:x} has no record of tick {}", region.key, tick_ - 1);
    neighborhood.add_region(region.box, state->second.entities);
  }
  return neighborhood;
}

const CongestionTable& RegionReplay::load_table(ThreadPool& pool) {
  const uint32_t count = count_effective_tables(tick_ - 1);
  if (count == 0) return *model_->get_initial_table();
  if (std::exchange(table_count_, count) == count) return *table_;
  if (!request_.tables().contains(count - 1)) throw CorruptDataError("the refill lacks table {}", count - 1);
  table_ = model_->load_congestion_table(get_table_first_tick(count - 1),
                                         view_as_bytes(request_.tables().at(count - 1)), table_.get(), pool);
  return *table_;
}

std::vector<Record> RegionReplay::encode_records(uint64_t key, std::vector<Entity> entities,
                                                 LostRegion& region) const {
  std::ranges::sort(entities, {}, &Entity::id);
  // Under retention, the stored records of a refill may also start at a retained tick or at the next. All
  // refills write snapshots there, so that their chains are equal.
  const Tick interval = request_.retention_interval_ticks();
  const bool is_snapshot =
      region.tick == kNoTick || region.tick + 1 != tick_ || (interval != 0 && tick_ % interval <= 1);
  std::vector<Record> records = {
      {{key, is_snapshot ? RecordKind::kSnapshot : RecordKind::kDelta, static_cast<uint32_t>(entities.size()),
        summarize_entities(entities).digest}}};
  Bytes& payload = records.front().payload;
  if (is_snapshot) region.encoder = {};
  region.encoder.encode_set(entities, payload);
  if (is_snapshot) {
    payload.clear();
    encode_snapshot(entities, payload);
  }
  if (density_grid_.is_sampled(tick_) && !entities.empty())
    records.push_back({{key, RecordKind::kDensity},
                       encode_density(density_grid_, model_->get_world().get_mesh(), entities)});
  region.tick = tick_;
  region.entities = std::move(entities);
  return records;
}

void RegionReplay::compute_tick(ThreadPool& pool) {
  const Phase& phase = phases_.front();
  const std::vector<RegionPlacement>& regions = phase.lost.regions;
  std::vector<std::vector<Entity>> states(regions.size());
  if (tick_ == 0) {
    pool.run_loop(regions.size(), [&](size_t index, size_t) {
      states[index] = model_->create_initial_entities(regions[index].box);
    });
  } else {
    const Neighborhood neighborhood = load_previous_tick();
    const CongestionTable& table = load_table(pool);
    std::vector<StepWorkspace> workspaces(pool.get_thread_count());
    pool.run_loop(regions.size(), [&](size_t index, size_t worker) {
      states[index] =
          neighborhood.step_box(*model_, tick_ - 1, table, regions[index].box, workspaces[worker]);
    });
  }
  const bool is_last = phases_.size() == 1 && phase.last_tick <= tick_;
  std::vector<Record> records;
  for (size_t index = 0; index < regions.size(); ++index) {
    const uint64_t key = regions[index].key;
    std::vector<Record> encoded =
        encode_records(key, std::move(states[index]), lost_regions_[{phase.generation, key}]);
    if (is_last) digest_ += encoded.front().header.digest;
    std::ranges::move(encoded, std::back_inserter(records));
  }
  if (const Hash128 expected{request_.digest_low(), request_.digest_high()}; is_last && digest_ != expected) {
    spdlog::error("tick {} was refilled with digest {}, but is stored with {}", tick_, format_hash(digest_),
                  format_hash(expected));
    throw CorruptDataError("the refilled tick {} does not have its digest", tick_);
  }
  if (!records.empty() && tick_ >= request_.first_stored_tick())
    append_bytes(frames_, encode_frame({request_.run(), phase.generation, kRefillEpoch, tick_}, records));
  previous_phase_ = phase;
  if (phase.last_tick <= tick_++) phases_.pop_front();
}

}  // namespace throng
