#include "routing/route_search.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "routing/cost_field.h"
#include "spatial/plane.h"

namespace throng {
namespace {

/// Set in an entry cost, during a search, once it has been passed on to the twin.
constexpr uint32_t kPassedBit = kInfiniteCost + 1;
/// A cost further ahead of the front of the search is likely to fall, so it is not passed on yet.
constexpr uint32_t kMaxLeadCost = 20000;
/// A search for one patch follows the routes that come within this of improving one of its anchors, which
/// may improve the ports beside it.
constexpr uint32_t kGoalMarginCost = 8000;
/// A nearly straight route costs at most this many times the distance, plus kGateMarginCost.
constexpr float kDirectCostRatio = 1.2F;
/// A search of the whole graph expands up to this many patches at once.
constexpr size_t kPatchBatchSize = 32;
/// Patch::max_cost does not bound the way along a gate, which this covers.
constexpr uint32_t kGateMarginCost = 30000;

/// The cost of an inner cross-section on the route to another passage. Were it impassable, those whom a crowd
/// pushes over it would walk all the way round its obstacle.
constexpr uint32_t kInnerCrossSectionCost = 25000;

uint32_t add_costs(uint32_t first, uint32_t second) {
  return std::min(first + second, kInfiniteCost);
}

/// Whether `query` is for a passage, and `anchor` is part of another barrier. `entry_cost` is that of its
/// twin.
inline bool is_other_barrier(const RouteQuery& query, const Anchor& anchor, uint32_t entry_cost) {
  return query.destination.kind == RouteTarget::Kind::kPassage && entry_cost != 0 &&
         query.graph.is_barrier(anchor.passage);
}

/// `entry_cost` is that of the twin of `anchor`.
inline bool is_passable(const RouteQuery& query, const Anchor& anchor, uint32_t entry_cost) {
  const RouteTarget& destination = query.destination;
  if (is_other_barrier(query, anchor, entry_cost) &&
      query.graph.passages[anchor.passage].is_inner_cross_section == 0)
    return false;
  return (destination.is_squeezing ? anchor.squeeze_gap_mm : anchor.gap_mm) >= destination.min_gap_mm &&
         !query.state.is_closed(anchor.connector_closable);
}

/// `entry_cost` is that beyond the gate of `anchor`; 0 stands for an arrival, and is kept.
inline uint32_t add_penalty(const RouteQuery& query, const Anchor& anchor, uint32_t entry_cost) {
  const uint32_t barrier_cost = is_other_barrier(query, anchor, entry_cost) ? kInnerCrossSectionCost : 0;
  return entry_cost == 0 ? 0 : add_costs(entry_cost, anchor.penalty_cost + barrier_cost);
}

/// The cost on leaving through `anchor`, given the `entry_cost` of its twin.
inline uint32_t compute_exit_cost(const RouteQuery& query, const Anchor& anchor, uint32_t entry_cost) {
  if (!is_passable(query, anchor, entry_cost)) return kInfiniteCost;
  const bool has_toll = !query.tolls.empty() && anchor.passage != kNoIndex &&
                        (entry_cost == 0 || query.graph.is_barrier(anchor.passage));
  return add_costs(add_penalty(query, anchor, entry_cost),
                   kGateCost + (has_toll ? query.tolls[anchor.passage] : 0));
}

/// The costs between the anchors of `patch`, in the layout of RouteGraph::anchor_costs.
const uint32_t* get_anchor_costs(const RouteQuery& query, uint32_t patch) {
  const ClosedPatch* closed = query.closed_doors.find_patch(patch);
  return closed != nullptr ? closed->costs.anchor_costs.data()
                           : query.graph.anchor_costs.data() + query.graph.patches[patch].first_anchor_cost;
}

/// A queue of patches that orders them only by buckets of their costs, which is much faster than a heap.
class BucketQueue {
 public:
  /// No queued cost is less; kInfiniteCost when it is empty.
  uint32_t get_front_cost() const { return size_ == 0 ? kInfiniteCost : front_ << kBucketBits; }

  void push_patch(uint32_t patch, uint32_t cost) {
    const uint32_t bucket = cost >> kBucketBits;
    if (bucket >= heads_.size()) heads_.resize(2 * bucket + 1, kNoIndex);
    items_.push_back({patch, std::exchange(heads_[bucket], items_.size())});
    front_ = size_++ == 0 ? bucket : std::min(front_, bucket);
  }

  uint32_t pop_patch() {
    const Item item = items_[heads_[front_]];
    heads_[front_] = item.next;
    --size_;
    while (size_ > 0 && heads_[front_] == kNoIndex) ++front_;
    return item.patch;
  }

  /// Reuses the memory of the pushes so far. The queue must be empty.
  void release_items() { items_.clear(); }

  /// Calls `visit(patch)` for each push so far.
  void visit_pushed_patches(auto&& visit) const {
    for (const Item& item : items_) visit(item.patch);
  }

  static bool is_earlier_bucket(uint32_t cost, uint32_t other_cost) {
    return cost >> kBucketBits < other_cost >> kBucketBits;
  }

 private:
  static constexpr int kBucketBits = 12;

  struct Item {
    uint32_t patch = 0;
    uint32_t next = kNoIndex;
  };

  /// By bucket: the first of a linked list of `items_`.
  std::vector<uint32_t> heads_;
  std::vector<Item> items_;
  uint32_t front_ = 0;
  size_t size_ = 0;
};

/// Holds the patches that a search reaches beyond its current band of costs. A search of a large graph has a
/// front all over it, so it takes one part of the band's patches at a time to the end of the band. That keeps
/// its reads in the cache, and repeats only the work where the parts meet.
class BandQueue {
 public:
  /// The band's costs are below it.
  uint32_t get_end_cost() const {
    return std::min<uint64_t>(uint64_t{next_band_} << kBandBits, kInfiniteCost);
  }

  /// No patch that it holds has a lower cost.
  uint32_t get_front_cost() const {
    if (next_index_ < patches_.size()) return (next_band_ - 1) << kBandBits;
    return next_band_ < bands_.size() ? get_end_cost() : kInfiniteCost;
  }

  /// `cost` is at least get_end_cost().
  void push_patch(uint32_t patch, uint32_t cost) {
    const uint32_t band = cost >> kBandBits;
    if (band >= bands_.size()) bands_.resize(band + 1);
    bands_[band].push_back(patch);
  }

  /// Patches with close indices, of the current band or else of the next. It must hold some.
  std::span<const uint32_t> take_part() {
    while (next_index_ == patches_.size()) {
      patches_ = std::move(bands_[next_band_++]);
      next_index_ = 0;
      if (patches_.size() > kPartSize) std::ranges::sort(patches_);
    }
    const size_t size = std::min(kPartSize, patches_.size() - next_index_);
    return std::span(patches_).subspan(std::exchange(next_index_, next_index_ + size), size);
  }

 private:
  static constexpr int kBandBits = 19;
  static constexpr size_t kPartSize = 512;

  std::vector<std::vector<uint32_t>> bands_;
  uint32_t next_band_ = 0;
  /// Of the current band, and the first of them that is not taken yet.
  std::vector<uint32_t> patches_;
  size_t next_index_ = 0;
};

/// The arrays of a search.
struct SearchLabels {
  /// With kPassedBit.
  EntryCosts entry_costs;
  /// By patch: the cost with which it is queued.
  std::vector<uint32_t> pending_costs;

  void resize_arrays(const RouteGraph& graph) {
    entry_costs.resize(graph.anchors.size(), kInfiniteCost | kPassedBit);
    pending_costs.resize(graph.patches.size(), kInfiniteCost);
  }
};

/// An anchor whose cost a search must find.
struct SearchGoal {
  Point2 position;
  /// No dearer route from it is of interest.
  uint32_t max_cost = 0;
};

/// A label-correcting search backwards from a destination; its queue holds whole patches.
class BackwardSearch {
 public:
  /// `has_bands` suits a search of the whole graph, and rules out reset_labels.
  BackwardSearch(const RouteQuery& query, SearchLabels& labels, bool has_bands)
      : query_(query), graph_(query.graph), labels_(labels), band_end_cost_(has_bands ? 0 : kInfiniteCost) {
    labels.resize_arrays(graph_);
  }

  /// The destination is reached on entering a patch at `anchor`.
  void add_arrival(uint32_t anchor) {
    labels_.entry_costs[anchor] = 0;
    push_patch(graph_.anchors[anchor].patch, 0);
  }

  /// All smaller entry costs are final. It is kInfiniteCost when the search is complete.
  uint32_t get_front_cost() const { return std::min(queue_.get_front_cost(), bands_.get_front_cost()); }

  /// From now on, a cost is passed on only if it can matter for one of `goals`, which outlive the search.
  /// With none, every cost is.
  void set_goals(std::span<const SearchGoal> goals) { goals_ = goals; }

  /// Restores the labels for another search.
  void reset_labels() {
    queue_.visit_pushed_patches([&](uint32_t index) {
      const Patch& patch = graph_.patches[index];
      std::fill_n(&labels_.entry_costs[patch.first_anchor], patch.anchor_count, kInfiniteCost | kPassedBit);
      labels_.pending_costs[index] = kInfiniteCost;
    });
  }

  /// Expands the next patch, and others of its bucket up to `max_count` in all. Each loop prefetches what the
  /// next one reads, so that the cache misses of a large graph overlap.
  void expand_patches(size_t max_count) {
    const uint32_t front_cost = queue_.get_front_cost();
    if (front_cost == kInfiniteCost) return queue_next_part();
    expansions_.clear();
    for (size_t count = 0; count < max_count && queue_.get_front_cost() == front_cost; ++count) {
      const uint32_t index = queue_.pop_patch();
      if (BucketQueue::is_earlier_bucket(front_cost, labels_.pending_costs[index])) continue;
      labels_.pending_costs[index] = kInfiniteCost;
      expansions_.push_back({index});
      __builtin_prefetch(&graph_.patches[index].first_anchor);
    }
    entries_.clear();
    for (Expansion& expansion : expansions_) collect_entries(expansion, front_cost + kMaxLeadCost);
    for (Entry& entry : entries_) {
      entry.anchor = graph_.anchors[entry.anchor].twin;
      __builtin_prefetch(&graph_.anchors[entry.anchor].patch);
    }
    for (const Entry& entry : entries_)
      __builtin_prefetch(&graph_.patches[graph_.anchors[entry.anchor].patch].anchor_count);
    for (const Entry& entry : entries_) {
      const std::span<const uint32_t> row = get_cost_row(entry.anchor);
      __builtin_prefetch(&row.front());
      __builtin_prefetch(&row.back());
      __builtin_prefetch(&labels_.entry_costs[entry.anchor], 1);
    }
    for (const Entry& entry : entries_) relax_patch(entry.anchor, entry.cost);
    for (const Expansion& expansion : expansions_) push_patch(expansion.patch, expansion.deferred_cost);
  }

 private:
  struct Expansion {
    uint32_t patch = 0;
    /// The least of its entry costs that are not passed on yet.
    uint32_t deferred_cost = kInfiniteCost;
  };

  /// An entry cost that is being passed on.
  struct Entry {
    /// At first the anchor that has the cost, then its twin.
    uint32_t anchor = 0;
    uint32_t cost = 0;
  };

  /// Adds the new entry costs of a patch up to `max_cost` to `entries_`, and defers the others.
  void collect_entries(Expansion& expansion, uint32_t max_cost) {
    const Patch& patch = graph_.patches[expansion.patch];
    for (uint32_t anchor = patch.first_anchor; anchor < patch.first_anchor + patch.anchor_count; ++anchor) {
      const uint32_t cost = labels_.entry_costs[anchor];
      if ((cost & kPassedBit) != 0) continue;
      if (cost > max_cost) {
        expansion.deferred_cost = std::min(expansion.deferred_cost, cost);
        continue;
      }
      labels_.entry_costs[anchor] = cost | kPassedBit;
      if (!goals_.empty() && !can_reach_goal(graph_.anchors[anchor].position, cost)) continue;
      entries_.push_back({anchor, cost});
      __builtin_prefetch(&graph_.anchors[anchor].twin);
    }
  }

  /// The costs from the anchors of its patch to `anchor`.
  std::span<const uint32_t> get_cost_row(uint32_t anchor) const {
    const uint32_t index = graph_.anchors[anchor].patch;
    const Patch& patch = graph_.patches[index];
    return {get_anchor_costs(query_, index) + size_t{anchor - patch.first_anchor} * patch.anchor_count,
            patch.anchor_count};
  }

  bool can_reach_goal(const Point2& position, uint32_t cost) const {
    return std::ranges::any_of(goals_, [&](const SearchGoal& goal) {
      const FloatVector offset = compute_offset(position, goal.position);
      const auto spare_mm = static_cast<float>(goal.max_cost - cost);
      return cost < goal.max_cost && compute_dot(offset, offset) < spare_mm * spare_mm;
    });
  }

  void push_patch(uint32_t patch, uint32_t cost) {
    uint32_t& pending_cost = labels_.pending_costs[patch];
    if (!BucketQueue::is_earlier_bucket(cost, pending_cost)) return;
    pending_cost = cost;
    cost < band_end_cost_ ? queue_.push_patch(patch, cost) : bands_.push_patch(patch, cost);
  }

  void queue_next_part() {
    const std::span<const uint32_t> patches = bands_.take_part();
    band_end_cost_ = bands_.get_end_cost();
    queue_.release_items();
    for (const uint32_t patch : patches) {
      if (const uint32_t cost = labels_.pending_costs[patch]; cost < band_end_cost_)
        queue_.push_patch(patch, cost);
    }
  }

  /// Relaxes the anchors of the patch that `index` leaves, whose twin has `entry_cost`.
  void relax_patch(uint32_t index, uint32_t entry_cost) {
    const Anchor& anchor = graph_.anchors[index];
    const uint32_t exit_cost = compute_exit_cost(query_, anchor, entry_cost);
    if (exit_cost == kInfiniteCost) return;
    const Patch& patch = graph_.patches[anchor.patch];
    const std::span<const uint32_t> row = get_cost_row(index);
    uint32_t* costs = &labels_.entry_costs[patch.first_anchor];
    // In signed arithmetic, which every vector instruction set can compare.
    auto least_leg = static_cast<int32_t>(kInfiniteCost - exit_cost);
    for (size_t from = 0; from < row.size(); ++from) {
      const auto leg = static_cast<int32_t>(row[from]);
      const uint32_t known_cost = costs[from];
      const uint32_t improved_mask =
          leg < static_cast<int32_t>((known_cost & ~kPassedBit) - exit_cost) ? UINT32_MAX : 0;
      least_leg = std::min(least_leg, static_cast<int32_t>(row[from] | (~improved_mask & kInfiniteCost)));
      costs[from] = ((exit_cost + row[from]) & improved_mask) | (known_cost & ~improved_mask);
    }
    push_patch(anchor.patch, exit_cost + least_leg);
  }

  const RouteQuery& query_;
  const RouteGraph& graph_;
  SearchLabels& labels_;
  /// It has the patches whose costs are below `band_end_cost_`, apart from the parts that `bands_` still
  /// holds.
  BucketQueue queue_;
  BandQueue bands_;
  uint32_t band_end_cost_;
  std::span<const SearchGoal> goals_;
  /// Of the current call of expand_patches.
  std::vector<Expansion> expansions_;
  std::vector<Entry> entries_;
};

/// With `is_direct`, it follows only nearly straight routes, and fails unless they reach the whole patch.
std::optional<std::vector<PortRoute>> search_passage(const RouteQuery& query, uint32_t patch,
                                                     bool is_direct) {
  // Only reset labels return to the thread, so an exception leaves no costs for the next search.
  thread_local SearchLabels idle_labels;
  SearchLabels labels = std::exchange(idle_labels, {});
  const RouteGraph& graph = query.graph;
  BackwardSearch search(query, labels, false);
  for (const uint32_t anchor : graph.get_passage_anchors(query.destination.index))
    search.add_arrival(graph.anchors[anchor].twin);
  const RouteField field(query, labels.entry_costs);
  const Patch& record = graph.patches[patch];
  // Closed doors can divide the patch, so that its cheapest anchor tells nothing about the others.
  const uint32_t margin =
      query.closed_doors.find_patch(patch) != nullptr ? kInfiniteCost : record.max_cost + kGateMarginCost;
  uint32_t limit = kInfiniteCost - 1;
  std::vector<SearchGoal> goals;
  // Returns whether the patch's costs are within the bounds that the search assumes.
  const auto update_goals = [&] {
    const Box2& passage_bounds = graph.passages[query.destination.index].bounds;
    bool is_covered = true;
    goals.clear();
    for (uint32_t anchor = record.first_anchor; anchor < record.first_anchor + record.anchor_count;
         ++anchor) {
      const uint32_t onward_cost = field.get_onward_cost(anchor);
      limit = std::min(limit, add_costs(onward_cost, margin));
      const Anchor& goal = graph.anchors[anchor];
      if (graph.is_barrier(goal.passage) && onward_cost != 0) continue;
      const float distance_mm = compute_length(compute_offset(goal.position, passage_bounds.min));
      const uint32_t assumed_cost =
          is_direct ? static_cast<uint32_t>(kDirectCostRatio * distance_mm) + kGateMarginCost : kInfiniteCost;
      const uint32_t known_cost = std::min(onward_cost, labels.entry_costs[anchor] & ~kPassedBit);
      is_covered = is_covered && known_cost <= assumed_cost;
      goals.push_back({goal.position, add_costs(std::min(known_cost, assumed_cost), kGoalMarginCost)});
    }
    search.set_goals(goals);
    return is_covered;
  };
  bool is_covered = update_goals();
  for (size_t batch_size = 4; search.get_front_cost() <= limit; batch_size += 1 + batch_size / 8) {
    for (size_t count = 0; count < batch_size && search.get_front_cost() <= limit; ++count)
      search.expand_patches(1);
    is_covered = update_goals();
  }
  std::vector<PortRoute> routes = field.list_port_routes(patch);
  std::ranges::replace_if(routes, [&](const PortRoute& route) { return route.cost > limit; }, PortRoute{});
  search.reset_labels();
  idle_labels = std::move(labels);
  return is_covered ? std::optional(std::move(routes)) : std::nullopt;
}

/// Searches until it is complete, or until `is_sufficient(labels, front_cost)`.
EntryCosts search_destination(const World& world, const RouteQuery& query, auto&& is_sufficient) {
  SearchLabels labels;
  BackwardSearch search(query, labels, true);
  for (const uint32_t anchor : list_destination_anchors(world, query)) search.add_arrival(anchor);
  while (search.get_front_cost() != kInfiniteCost && !is_sufficient(labels, search.get_front_cost()))
    search.expand_patches(kPatchBatchSize);
  for (uint32_t& cost : labels.entry_costs) cost &= ~kPassedBit;
  return std::move(labels.entry_costs);
}

}  // namespace

std::vector<uint32_t> list_destination_anchors(const World& world, const RouteQuery& query) {
  std::vector<uint32_t> anchors;
  const Mesh& mesh = world.get_mesh();
  const auto add_area = [&](uint32_t area) {
    for (const uint32_t index : query.graph.get_area_patches(area)) {
      const Patch& patch = query.graph.patches[index];
      const uint32_t cell = query.graph.get_cells(patch).front();
      for (uint32_t anchor = patch.first_anchor; anchor < patch.first_anchor + patch.anchor_count; ++anchor) {
        if (query.destination.kind == RouteTarget::Kind::kZone ||
            !query.closed_doors.get_doors().is_in_closed_front(mesh, query.state, cell,
                                                               query.graph.anchors[anchor].position))
          anchors.push_back(anchor);
      }
    }
  };
  if (query.destination.kind == RouteTarget::Kind::kZone) {
    add_area(world.get_closables().exit_count + query.destination.index);
    return anchors;
  }
  for (const uint32_t exit : world.get_population().get_exits(query.destination.index)) {
    if (!query.state.is_closed(world.get_closables().get_exit_closable(exit))) add_area(exit);
  }
  return anchors;
}

EntryCosts solve_entry_costs(const World& world, const RouteQuery& query) {
  return search_destination(world, query, [](const SearchLabels&, uint32_t) { return false; });
}

EntryCosts solve_goal_costs(const World& world, const RouteQuery& query, std::span<const uint32_t> goals) {
  return search_destination(world, query, [&](const SearchLabels& labels, uint32_t front_cost) {
    while (!goals.empty() && (labels.entry_costs[goals.front()] & ~kPassedBit) < front_cost)
      goals = goals.subspan(1);
    return goals.empty();
  });
}

std::vector<uint32_t> list_next_anchors(const RouteQuery& query, const EntryCosts& entry_costs) {
  std::vector<uint32_t> next_anchors(entry_costs.size(), kNoIndex);
  for (uint32_t index = 0; index < query.graph.patches.size(); ++index) {
    const uint32_t first_anchor = query.graph.patches[index].first_anchor;
    const size_t anchor_count = query.graph.patches[index].anchor_count;
    const uint32_t* const costs = entry_costs.data() + first_anchor;
    uint32_t* const nexts = next_anchors.data() + first_anchor;
    // Descending, so that the first of equally cheap anchors wins.
    for (uint32_t offset = anchor_count; offset-- > 0;) {
      const Anchor& exit = query.graph.anchors[first_anchor + offset];
      const uint32_t exit_cost = compute_exit_cost(query, exit, entry_costs[exit.twin]);
      if (exit_cost == kInfiniteCost) continue;
      const uint32_t* const legs = get_anchor_costs(query, index) + offset * anchor_count;
      for (size_t from = 0; from < anchor_count; ++from) {
        const bool is_best = (exit_cost + legs[from] == costs[from]) & (costs[from] != kInfiniteCost);
        nexts[from] = is_best ? first_anchor + offset : nexts[from];
      }
    }
  }
  return next_anchors;
}

std::vector<PortRoute> find_routes_to_passage(const RouteQuery& query, uint32_t patch) {
  std::optional<std::vector<PortRoute>> routes = search_passage(query, patch, true);
  if (!routes) routes = search_passage(query, patch, false);
  return std::move(routes).value_or(std::vector<PortRoute>());
}

RouteField::PatchCosts RouteField::get_patch_costs(uint32_t patch) const {
  if (field_ == nullptr)
    return {entry_costs_.data(), query_.graph.get_anchors(query_.graph.patches[patch]).data()};
  const std::optional<PatchCosts> costs = field_->find_patch_costs(patch);
  return costs ? *costs : field_->solve_missing_patch(patch);
}

uint32_t RouteField::get_cost_beyond(uint32_t anchor) const {
  const Anchor& record = query_.graph.anchors[anchor];
  if (field_ == nullptr) return entry_costs_[record.twin] & ~kPassedBit;
  std::optional<PatchCosts> costs = field_->find_patch_costs(record.patch);
  if (!costs) {
    if (const std::optional<RouteLink> link = field_->find_link(anchor)) return link->cost;
    costs = field_->solve_missing_patch(record.patch);
  }
  return costs->get_cost_beyond(anchor - query_.graph.patches[record.patch].first_anchor);
}

uint32_t RouteField::get_onward_cost(uint32_t anchor) const {
  const Anchor& record = query_.graph.anchors[anchor];
  const uint32_t entry_cost = get_cost_beyond(anchor);
  return is_passable(query_, record, entry_cost) ? add_penalty(query_, record, entry_cost) : kInfiniteCost;
}

bool RouteField::is_turning_back(uint32_t anchor) const {
  const uint32_t twin = query_.graph.anchors[anchor].twin;
  return compute_exit_cost(query_, query_.graph.anchors[twin], get_cost_beyond(twin)) <
         get_cost_beyond(anchor);
}

bool RouteField::is_crossing(uint32_t anchor) const {
  const uint32_t passage = query_.graph.anchors[anchor].passage;
  return query_.graph.is_barrier(passage) || (passage != kNoIndex && get_onward_cost(anchor) == 0);
}

RouteField::BestExit RouteField::find_best_exit(const Patch& patch, PatchCosts costs, const uint32_t* legs,
                                                size_t stride) const {
  BestExit best;
  for (uint32_t offset = 0; offset < patch.anchor_count; ++offset) {
    const uint32_t entry_cost = costs.get_cost_beyond(offset);
    if (entry_cost >= best.cost || entry_cost + legs[offset * stride] >= best.cost) continue;
    const Anchor& anchor = query_.graph.anchors[patch.first_anchor + offset];
    const uint32_t cost = compute_exit_cost(query_, anchor, entry_cost) + legs[offset * stride];
    if (cost < best.cost) best = {cost, patch.first_anchor + offset};
  }
  return best;
}

uint32_t RouteField::find_next_anchor(uint32_t anchor) const {
  const uint32_t twin = query_.graph.anchors[anchor].twin;
  const uint32_t index = query_.graph.anchors[twin].patch;
  if (field_ != nullptr && !field_->find_patch_costs(index)) {
    if (const std::optional<RouteLink> link = field_->find_link(anchor)) return link->next_anchor;
  }
  if (const uint32_t cost = get_cost_beyond(anchor); cost == 0 || cost == kInfiniteCost) return kNoIndex;
  const Patch& patch = query_.graph.patches[index];
  return find_best_exit(patch, get_patch_costs(index),
                        get_anchor_costs(query_, index) + (twin - patch.first_anchor), patch.anchor_count)
      .anchor;
}

uint32_t RouteField::find_next_crossing(uint32_t anchor) const {
  // All who review one passage follow the same routes beyond it.
  const uint64_t tag = uint64_t{anchor + 1} << 32;
  std::atomic<uint64_t>* const entry = field_ != nullptr ? &field_->get_crossing_entry(anchor) : nullptr;
  if (entry != nullptr) {
    if (const uint64_t crossing = entry->load(std::memory_order_relaxed) ^ tag; crossing <= UINT32_MAX)
      return crossing;
  }
  anchor = find_next_anchor(anchor);
  while (anchor != kNoIndex && !is_crossing(anchor)) anchor = find_next_anchor(anchor);
  if (entry != nullptr) entry->store(tag | anchor, std::memory_order_relaxed);
  return anchor;
}

RouteField::BestExit RouteField::find_next_exit(const Port& port) const {
  const RouteGraph& graph = query_.graph;
  const Patch& patch = graph.patches[graph.ports[port.twin].patch];
  const size_t row = size_t{port.twin - patch.first_port} * patch.anchor_count;
  const ClosedPatch* closed = query_.closed_doors.find_patch(graph.ports[port.twin].patch);
  return find_best_exit(
      patch, get_patch_costs(graph.ports[port.twin].patch),
      closed != nullptr ? &closed->costs.port_costs[row] : &graph.port_costs[patch.first_port_cost + row], 1);
}

std::vector<PortRoute> RouteField::list_port_routes(uint32_t patch) const {
  const std::span<const Port> ports = query_.graph.get_ports(query_.graph.patches[patch]);
  // The routes from one patch soon merge, so each is followed only until it meets an earlier one.
  struct KnownCrossing {
    uint32_t anchor = kNoIndex;
    uint32_t port = 0;
  };
  std::array<KnownCrossing, 509> known_crossings;
  std::vector<PortRoute> routes(ports.size());
  for (uint32_t index = 0; index < ports.size(); ++index) {
    const Port& port = ports[index];
    BestExit exit = {get_onward_cost(port.anchor), port.anchor};
    if (exit.cost == kInfiniteCost) continue;
    if (port.is_anchor == 0 && exit.cost != 0) {
      exit = find_next_exit(port);
      exit.cost = add_penalty(query_, query_.graph.anchors[port.anchor], exit.cost);
    }
    PortRoute& route = routes[index];
    route.cost = add_costs(exit.cost, kGateCost);
    if (query_.destination.kind == RouteTarget::Kind::kPassage) continue;
    if (is_crossing(port.anchor)) {
      route = {route.cost, port.anchor, exit.cost};
      continue;
    }
    for (route.crossing = exit.anchor; route.crossing != kNoIndex && !is_crossing(route.crossing);) {
      const KnownCrossing known =
          std::exchange(known_crossings[route.crossing % known_crossings.size()], {route.crossing, index});
      route.crossing =
          known.anchor == route.crossing ? routes[known.port].crossing : find_next_anchor(route.crossing);
    }
    if (route.crossing != kNoIndex) route.onward_cost = get_onward_cost(route.crossing);
  }
  return routes;
}

}  // namespace throng
