#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "entity/keyed_sums.h"
#include "routing/route_state.h"
#include "spatial/heading.h"
#include "world/doors.h"
#include "world/run_definition.h"
#include "world/world.h"

// The router owns a pedestrian's `heading`, `stage`, `progress` and Entity::kTrappedFlag. All four are zero
// in a new pedestrian. The walking direction is state: it is revised every few ticks, so most calls cost only
// a test per agent, and a straight walk stores no change.

namespace throng {

class QueueTable;
class RouteCache;
class TolledRoutes;
struct FieldContext;
struct RouteTarget;
struct TableField;
struct UsualDestination;

/// Caches that one thread reuses between calls, with any router. They never affect results.
class RouteWorkspace {
 public:
  RouteWorkspace();
  RouteWorkspace(RouteWorkspace&&) noexcept;
  ~RouteWorkspace();

  struct Caches;
  Caches& get_caches() { return *caches_; }

 private:
  std::unique_ptr<Caches> caches_;
};

/// Pedestrian route choice for one run. All methods are thread-safe, accept ticks in any order, and depend
/// only on their arguments and on the events up to `tick`.
class Router {
 public:
  Router(std::shared_ptr<const World> world, const RunDefinition& definition);
  /// The router of `base` under other events. Both share their caches.
  Router(const Router& base, const RunDefinition& definition);
  ~Router();

  /// Updates the router's fields of each pedestrian in `entities` for the step from `tick`, and leaves other
  /// kinds alone. Call it once per step, before moving them, on agents in pre-movement too. `position`
  /// must be in the cell `location`.
  void steer_agents(Tick tick, const QueueTable& table, std::span<Entity> entities,
                    RouteWorkspace& workspace) const;

  /// Adds the pedestrians in `entities`, after steer_agents, to the sums of a queue table.
  void sample_queues(Tick tick, std::span<const Entity> entities, RouteWorkspace& workspace,
                     KeyedSums& sums) const;

  /// The bytes of queue table `index`, from the whole world's `sums`. Throws CorruptDataError.
  Bytes encode_table(uint32_t index, std::span<const KeyedSums::Entry> sums, ByteSpan previous_bytes) const;

  /// The table of `bytes`, which is in force from `first_tick`. Solves on `pool` the routes to the
  /// destinations that recent steps have read. Throws CorruptDataError.
  QueueTable load_table(Tick first_tick, ByteSpan bytes, ThreadPool& pool) const;

  /// From now on, load_table leaves the fields of list_fields to the caller, who fills them with slices.
  void share_searches() const;

  /// The fields of all usual destinations for the steps under `table`, and those whose turn it is to be
  /// solved for the announced tolls. The list is a function of the definition and the table, and each field
  /// without tolls precedes those with them. The fields are valid as long as `table`.
  std::vector<TableField> list_fields(const QueueTable& table, Tick first_tick) const;

  std::span<const UsualDestination> get_destinations() const;
  const FieldContext& get_field_context() const;
  /// The work of solving every usual destination under new tolls, in anchors.
  uint64_t count_solved_anchors() const;

  /// The table in force before the first sampled one. In a small world it holds the queues that the initial
  /// entities, which `create_entities` returns, will form once they have spread over the passages.
  QueueTable predict_initial_table(const std::function<std::vector<Entity>()>& create_entities) const;

  const ClosureState& get_closure_state(Tick tick) const { return schedule_.get_state(tick); }

  static constexpr Tick kCrowdingInterval = 20;

  /// Whether the step from `tick` must call record_crowding.
  static constexpr bool is_crowding_due(Tick tick) { return tick % kCrowdingInterval == 0; }

  /// Tells the pedestrian `agent`, after steer_agents, how many pedestrians it sees within 3 m.
  static void record_crowding(Entity& agent, uint32_t neighbor_count);

  /// The exit that removes the pedestrian `agent`, as moved by the step from `tick`, or kNoIndex. It is
  /// kNoIndex wherever Cell::area_set is 0.
  uint32_t find_reached_exit(Tick tick, const Entity& agent) const;

  /// The travel time from the steered `agent` to its current target, as millimetres of level walking;
  /// kNoIndex when it is trapped. Much slower than steer_agents.
  uint32_t compute_remaining_distance(Tick tick, const Entity& agent, RouteWorkspace& workspace) const;

 private:
  /// A set of tolls and closures for which a table needs routes.
  struct FieldKind {
    /// Null without tolls.
    const TolledRoutes* routes = nullptr;
    const ClosureState* state = nullptr;
    Tick first_tick = 0;
    /// Whether it is for the next toll period.
    bool is_announced = false;
  };

  /// One of QueueTable::initial_rounds, for `entities` that have been steered at tick 0.
  void review_initial_passages(uint32_t round, const QueueTable& table, std::span<Entity> entities,
                               RouteWorkspace& workspace) const;
  std::vector<FieldKind> list_field_kinds(const QueueTable& table, Tick first_tick) const;
  /// The number of tables from the start of its toll period to the sampled one that is in force from
  /// `first_tick`.
  uint32_t get_period_offset(Tick first_tick) const;
  /// The first tables of a toll period each solve an equal share of the destinations for the next period.
  bool is_field_due(const FieldKind& kind, const RouteTarget& destination, Tick first_tick) const;

  Router(const Router&) = default;

  std::shared_ptr<const World> world_;
  Doors doors_;
  uint64_t seed_;
  ClosureSchedule schedule_;
  /// The tolls change only in every this many tables.
  uint32_t toll_period_ = 1;
  /// Each Via::until, ascending.
  std::vector<Tick> expiry_ticks_;
  std::shared_ptr<RouteCache> cache_;
};

}  // namespace throng
