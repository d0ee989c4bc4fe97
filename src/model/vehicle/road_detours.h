#pragma once

#include <map>
#include <span>
#include <vector>

#include "world/narrow_sections.h"
#include "world/road_routes.h"

namespace throng {

/// The road network of each closure state of a run. A very large junction has too many detours to compile, so
/// a state whose closed roads leave no compiled turn to some end of it gets a turn along the fastest open
/// path.
///
/// A vehicle stores the index of its turn. The turns of a state therefore depend on no later state, and a
/// fork has the same indices as its parent for the states that they share.
class RoadDetours {
 public:
  /// `states` are in the order of their first ticks. The arrays of `compiled` must outlive this object.
  RoadDetours(const RoadNetwork& compiled, std::span<const RoadClosures> states);
  RoadDetours(const RoadDetours&) = delete;
  RoadDetours& operator=(const RoadDetours&) = delete;

  /// Its `turns` are those of all states, but its links list only those of `state`.
  const RoadNetwork& get_network(uint32_t state) const { return state_variants_[state]->network; }

  /// Whether some link lists other turns than the compiled routes refer to.
  bool has_detours(uint32_t state) const { return !state_variants_[state]->links.empty(); }

  /// `compiled_spans`, and a copy for each segment of a detour that coincides with the segment of a span.
  std::vector<NarrowSpan> extend_narrow_spans(std::span<const NarrowSpan> compiled_spans) const;

 private:
  /// The network for one set of closed roads. Without a detour, the arrays are empty and it has the compiled
  /// ones.
  struct Variant {
    std::vector<Link> links;
    std::vector<IncomingTurn> incoming_turns;
    std::vector<Arrival> arrivals;
    std::vector<Destination> destinations;
    RoadNetwork network;
  };

  struct DerivedTurn {
    Turn turn;
    /// A compiled turn with the same ends.
    uint32_t compiled_turn = 0;
  };

  Variant make_variant(const RoadClosures& closures);
  /// By link.
  std::map<uint32_t, std::vector<DerivedTurn>> make_detours(const RoadClosures& closures);
  /// Appends its segments and its roads to the members.
  Turn make_turn(const TurnEnds& ends, std::span<const JunctionArc* const> path);

  RoadNetwork compiled_;
  /// The compiled elements, and then those of each variant. Empty while there is no detour.
  std::vector<LaneSegment> segments_;
  std::vector<Turn> turns_;
  std::vector<uint32_t> entered_roads_;
  std::vector<uint32_t> junction_turn_counts_;
  /// By the closed ones of the roads of RoadNetwork::junction_arcs.
  std::map<std::vector<uint32_t>, Variant> variants_;
  std::vector<const Variant*> state_variants_;
};

}  // namespace throng
