#include "reference/reference_simulation.h"

#include <algorithm>
#include <numeric>

#include "storage/chain.h"
#include "storage/entity_codec.h"
#include "world/driving_parameters.h"

namespace throng {
namespace {

constexpr size_t kMinTileSize = 600;
constexpr size_t kMaxTileSize = 12'000;
constexpr size_t kTilesPerThread = 3;
/// The tiles are rebuilt early when one grows by this factor.
constexpr size_t kTileGrowthLimit = 3;

/// Bounds the distance from which `entity` is read in the step from `tick`. Traffic reads only at its
/// decisions, and pedestrians read nothing else that is beyond their interaction range.
int32_t get_read_range_mm(const Reach& reach, const Entity& entity, Tick tick) {
  if (!entity.is_wide()) return kInteractionRangeMm;
  const bool is_traffic =
      entity.get_kind() == EntityKind::kVehicle || entity.get_kind() == EntityKind::kVehicleSpawnPoint;
  if (is_decision_tick(tick)) return is_traffic ? reach.wide_range_mm : reach.wide_pedestrian_range_mm;
  return is_traffic ? reach.wide_pedestrian_range_mm : kInteractionRangeMm;
}

}  // namespace

ReferenceSimulation::ReferenceSimulation(const Model& model, ThreadPool& pool, bool encodes_deltas,
                                         std::optional<Start> start)
    : model_(model),
      pool_(pool),
      encodes_deltas_(encodes_deltas),
      reach_(model.get_reach()),
      feedback_(model, start ? std::move(start->tables) : EncodedTables()),
      workers_(pool.get_thread_count()) {
  if (!start) {
    start = {{}, model.create_initial_entities(kEverywhere)};
    start->summary.tally = tally_initial_entities(start->entities);
  }
  summary_ = std::move(start->summary);
  rebuild_tiles(std::move(start->entities));
}

std::vector<Entity> ReferenceSimulation::concatenate_tiles() const {
  std::vector<Entity> entities;
  entities.reserve(summary_.state.entity_count);
  for (const Tile& tile : tiles_) entities.insert(entities.end(), tile.entities.begin(), tile.entities.end());
  return entities;
}

std::vector<Entity> ReferenceSimulation::collect_entities() const {
  std::vector<Entity> entities = concatenate_tiles();
  std::ranges::sort(entities, {}, &Entity::id);
  return entities;
}

void ReferenceSimulation::rebuild_tiles(std::vector<Entity> entities) {
  size_t tile_size =
      std::clamp(entities.size() / (kTilesPerThread * workers_.size()), kMinTileSize, kMaxTileSize);
  if (workers_.size() == 1) tile_size = kMaxTileSize;
  tiling_.emplace(entities, tile_size, pool_);
  tiling_tick_ = summary_.tick;
  tiles_.resize(tiling_->get_tile_count());
  outputs_.assign(tiles_.size(), {});
  pool_.run_loop(tiles_.size(), [&](size_t index, size_t) {
    const std::span<Entity> tile_entities = tiling_->get_entities(index);
    tiles_[index].entities.assign(tile_entities.begin(), tile_entities.end());
    std::ranges::sort(tiles_[index].entities, {}, &Entity::id);
    for (const Entity& entity : tile_entities) route_entity(index, summary_.tick, entity, true);
  });
  deliver_transfers();
  for (const Tile& tile : tiles_) tile_size = std::max(tile_size, tile.entities.size());
  tile_size_limit_ = kTileGrowthLimit * tile_size;
}

bool ReferenceSimulation::route_entity(uint32_t tile, Tick tick, const Entity& entity, bool is_resident) {
  const Box3& box = tiling_->get_box(tile);
  const int32_t range_mm = get_read_range_mm(reach_, entity, tick);
  if (is_resident && box.get_grown(-range_mm).contains(entity.position)) return true;
  const bool stays = is_resident && box.contains(entity.position);
  tiling_->visit_tiles(make_point_box(entity.position).get_grown(range_mm), [&](uint32_t receiver) {
    if (stays && receiver == tile) return;
    Transfer& transfer = outputs_[tile].transfers[receiver];
    (tiling_->get_box(receiver).contains(entity.position) ? transfer.arrivals : transfer.halo)
        .push_back(entity);
  });
  return stays;
}

void ReferenceSimulation::step_tile(uint32_t index, const CongestionTable& table, Worker& worker) {
  Tile& tile = tiles_[index];
  StepOutput& output = worker.output;
  model_.step_entities(summary_.tick, table, tile.entities, tile.halo, worker.workspace, output);
  worker.departed_indices.clear();
  auto next_removed = output.removed_indices.begin();
  for (uint32_t entity = 0; entity < output.next.size(); ++entity) {
    const bool is_removed = next_removed != output.removed_indices.end() && *next_removed == entity;
    if (is_removed) ++next_removed;
    if (is_removed || !route_entity(index, summary_.tick + 1, output.next[entity], true))
      worker.departed_indices.push_back(entity);
  }
  for (const Entity& birth : output.births) route_entity(index, summary_.tick + 1, birth, false);
  tile.delta.clear();
  if (encodes_deltas_) encode_changes(tile.entities, output.next, worker.departed_indices, tile.delta);
  remove_entities(output.next, worker.departed_indices);
  tile.entities = output.next;
  outputs_[index].tally = output.tally;
  outputs_[index].congestion_sums = output.congestion_sums;
  outputs_[index].candidate_count = output.candidate_count;
}

void ReferenceSimulation::deliver_transfers() {
  std::vector<std::vector<Transfer*>> inboxes(tiles_.size());
  for (TileOutput& output : outputs_) {
    for (auto& [receiver, transfer] : output.transfers) inboxes[receiver].push_back(&transfer);
  }
  pool_.run_loop(tiles_.size(), [&](size_t index, size_t) {
    Tile& tile = tiles_[index];
    const size_t survivor_count = tile.entities.size();
    tile.halo.clear();
    for (Transfer* transfer : inboxes[index]) {
      tile.entities.insert(tile.entities.end(), transfer->arrivals.begin(), transfer->arrivals.end());
      tile.halo.insert(tile.halo.end(), transfer->halo.begin(), transfer->halo.end());
      transfer->arrivals.clear();
      transfer->halo.clear();
    }
    if (encodes_deltas_) encode_snapshot(std::span(tile.entities).subspan(survivor_count), tile.delta);
    tile.state = summarize_entities(tile.entities);
  });
  summary_.state = {};
  for (const Tile& tile : tiles_) summary_.state += tile.state;
}

void ReferenceSimulation::advance_tick() {
  const CongestionTable& table = *load_table();
  // The largest tiles start first, so that the threads finish together.
  std::vector<uint32_t> order(tiles_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater(), [&](uint32_t tile) { return tiles_[tile].state.agent_count; });
  pool_.run_loop(order.size(),
                 [&](size_t item, size_t worker) { step_tile(order[item], table, workers_[worker]); });
  const StateSummary previous = summary_.state;
  summary_ = {.tick = summary_.tick + 1, .progress = summary_.progress};
  KeyedSums congestion_sums;
  for (const TileOutput& output : outputs_) {
    congestion_sums += output.congestion_sums;
    summary_.tally += output.tally;
    summary_.candidate_count += output.candidate_count;
  }
  summary_.progress = advance_progress_mark(summary_.progress, summary_.tick, summary_.tally);
  summary_.congestion_table = feedback_.add_step(summary_.tick - 1, std::move(congestion_sums));
  deliver_transfers();
  THRONG_CHECK(summary_.state.id_hash_sum == previous.id_hash_sum + summary_.tally.id_hash_change);
  THRONG_CHECK(summary_.state.agent_count + summary_.tally.removal_count ==
               previous.agent_count + summary_.tally.birth_count);
  const auto is_oversized = [&](const Tile& tile) { return tile.entities.size() > tile_size_limit_; };
  if (summary_.tick - tiling_tick_ >= kSnapshotIntervalTicks || std::ranges::any_of(tiles_, is_oversized)) {
    rebuild_tiles(concatenate_tiles());
  }
}

}  // namespace throng
