#pragma once

#include <map>
#include <optional>
#include <vector>

#include "model/congestion_feedback.h"
#include "reference/tiling.h"
#include "storage/history.h"

namespace throng {

/// Steps a whole world in one process. It shares the rules with the cluster, and nothing of its tree or
/// protocol.
class ReferenceSimulation {
 public:
  struct Tile {
    std::vector<Entity> entities;
    std::vector<Entity> halo;
    StateSummary state;
    /// The delta from the previous tick, when deltas are encoded and the tiling did not change.
    Bytes delta;
  };

  /// A tick to start from.
  struct Start {
    TickSummary summary;
    std::vector<Entity> entities;
    EncodedTables tables;
  };

  /// Starts at `start`, or else at tick 0. `model` and `pool` must outlive the simulation.
  ReferenceSimulation(const Model& model, ThreadPool& pool, bool encodes_deltas = false,
                      std::optional<Start> start = {});

  bool is_finished() const { return model_.is_finished(summary_.tick, summary_.tally, summary_.progress); }
  void advance_tick();

  const Model& get_model() const { return model_; }
  const TickSummary& get_summary() const { return summary_; }
  /// For the step from the current tick.
  const CongestionTablePointer& load_table() { return feedback_.load_table(summary_.tick, pool_); }
  /// All entities of the current tick, sorted by ID.
  std::vector<Entity> collect_entities() const;

  const std::vector<Tile>& get_tiles() const { return tiles_; }
  const Box3& get_tile_box(size_t tile) const { return tiling_->get_box(tile); }
  /// The tick at which the tiles were last rebuilt; at most kSnapshotIntervalTicks - 1 ago.
  Tick get_tiling_tick() const { return tiling_tick_; }

 private:
  /// What one tile passes to another, or to itself.
  struct Transfer {
    std::vector<Entity> arrivals;
    std::vector<Entity> halo;
  };
  struct TileOutput {
    /// By receiving tile.
    std::map<uint32_t, Transfer> transfers;
    StepTally tally;
    KeyedSums congestion_sums;
    uint64_t candidate_count = 0;
  };
  struct Worker {
    StepWorkspace workspace;
    StepOutput output;
    std::vector<uint32_t> departed_indices;
  };

  std::vector<Entity> concatenate_tiles() const;
  void rebuild_tiles(std::vector<Entity> entities);
  void step_tile(uint32_t tile, const CongestionTable& table, Worker& worker);
  /// Passes `entity` to the tiles that own or may read it. Returns true if it stays in `tile`, which requires
  /// `is_resident`.
  bool route_entity(uint32_t tile, Tick tick, const Entity& entity, bool is_resident);
  void deliver_transfers();

  const Model& model_;
  ThreadPool& pool_;
  const bool encodes_deltas_;
  const Reach reach_;
  CongestionFeedback feedback_;
  std::optional<Tiling> tiling_;
  Tick tiling_tick_ = 0;
  size_t tile_size_limit_ = 0;
  std::vector<Tile> tiles_;
  std::vector<TileOutput> outputs_;
  std::vector<Worker> workers_;
  TickSummary summary_;
};

}  // namespace throng
