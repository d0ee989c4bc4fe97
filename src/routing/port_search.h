#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <unordered_map>
#include <utility>
#include <vector>

#include "routing/closure_dependencies.h"
#include "routing/route_graph.h"
#include "routing/route_target.h"

namespace throng {

/// The routes that a search considers.
struct SearchScope {
  /// They stay in this room, unless it is kNoIndex.
  uint32_t room = kNoIndex;
  /// From the port at which they leave a patch; below kInfiniteCost.
  uint32_t max_cost = kInfiniteCost - 1;
};

/// A resumable, label-correcting A* search backwards from a destination; its queue holds whole patches. It
/// advances only as far as the requested patches need, and because costs are integers, no result depends on
/// the earlier requests.
class PortSearch {
 public:
  /// The destination is reached on entering a patch through one of `arrival_ports`.
  PortSearch(const RouteGraph& graph, std::span<const uint32_t> arrival_ports, const RouteTarget& destination,
             SearchScope scope, ClosureDependencies dependencies);

  /// The cost to the destination on leaving `patch` through each of its ports. It is kInfiniteCost where
  /// there is no route, and where it exceeds the least by more than Patch::max_cost.
  std::vector<uint32_t> find_exit_costs(uint32_t patch);

  ClosureDependencies& get_dependencies() { return dependencies_; }

  size_t estimate_size_bytes() const;
  /// The work done so far.
  size_t get_expansion_count() const { return expansion_count_; }

 private:
  static constexpr uint32_t kPatchesPerPage = 16;
  /// Set in the cost of a port once that has been passed on to its twin.
  static constexpr uint32_t kPassedBit = kInfiniteCost + 1;

  /// The state of kPatchesPerPage consecutive patches, which are mostly close together.
  struct Page {
    /// By patch: the least cost that is not passed on yet.
    std::array<uint32_t, kPatchesPerPage> pending_costs = {};
    uint32_t first_port = 0;
    /// The best known cost from each port, with kPassedBit.
    std::vector<uint32_t> costs;
  };

  struct QueueEntry {
    /// `cost` plus the lower bound on the cost from `focus_`.
    uint32_t key = 0;
    /// The entry is stale unless this is its element of Page::pending_costs.
    uint32_t cost = 0;
    uint32_t patch = 0;

    bool operator<(const QueueEntry& other) const { return key > other.key; }
  };

  Page& ensure_page(uint32_t patch);
  std::vector<uint32_t> read_exit_costs(const Patch& patch);
  bool is_passable(const Port& port);
  /// The cost on leaving through `port`, given `cost` from its twin on.
  uint32_t add_gate_cost(const Port& port, uint32_t cost) const;
  uint32_t compute_key(uint32_t patch, uint32_t cost) const;
  void set_focus(const Box2& bounds);
  void push_patch(uint32_t patch, uint32_t cost);
  void expand_next_patch();
  /// The costs to `port` from each port of its patch.
  std::span<const uint32_t> get_cost_row(uint32_t port) const;
  /// Relaxes the ports of the patch that `port` leaves at `exit_cost`. Returns the least new cost.
  uint32_t relax_patch(uint32_t port, uint32_t exit_cost);

  const RouteGraph& graph_;
  RouteTarget destination_;
  SearchScope scope_;
  ClosureDependencies dependencies_;
  /// By patch / kPatchesPerPage.
  std::unordered_map<uint32_t, Page> pages_;
  /// The last result of ensure_page.
  std::pair<uint32_t, Page*> last_page_ = {kNoIndex, nullptr};
  size_t page_bytes_ = 0;
  std::vector<QueueEntry> queue_;
  /// The ports that one expansion passes costs on to, with those costs.
  std::vector<std::pair<uint32_t, uint32_t>> relaxations_;
  Box2 focus_;
  size_t expansion_count_ = 0;
};

}  // namespace throng
