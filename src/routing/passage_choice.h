#pragma once

#include <cstdint>
#include <vector>

#include "routing/route_state.h"
#include "routing/steering.h"

namespace throng {

/// The start of a walker's fastest route without queues.
struct FreeRoute {
  uint32_t cost = kInfiniteCost;
  /// Its first passage, or kNoIndex; the anchor at which it crosses that; and the cost up to there.
  uint32_t passage = kNoIndex;
  uint32_t anchor = kNoIndex;
  uint32_t distance = 0;
};

FreeRoute find_free_route(RouteView& view, const RouteTarget& destination, const Walker& walker);

/// The routes to `passage` for the body that walks to `destination`.
constexpr RouteTarget make_passage_target(const RouteTarget& destination, uint32_t passage) {
  return {passage, destination.min_gap_mm, RouteTarget::Kind::kPassage, destination.is_squeezing};
}

/// The passage that the option of `state` stands for at `position`, or kNoIndex: the nearest of those that
/// have its remainder.
uint32_t find_passage(const RouteGraph& graph, RouteState state, const Point2& position);

/// Whether a walker at `position` in `cell` has left the room of `passage`, or is just beyond it.
bool is_past_passage(const Mesh& mesh, const RouteGraph& graph, uint32_t passage, uint32_t cell,
                     const Point2& position);

/// The nearest passage into `room` that a walker has just crossed the other way, or kNoIndex.
uint32_t find_return_passage(const Mesh& mesh, const RouteGraph& graph, const Walker& walker, uint32_t room);

/// Chooses the passage through which a walker leaves its room, by expected travel time.
class PassageChooser {
 public:
  struct Attitude {
    /// Whether it knows the queues beyond its room.
    bool is_informed = true;
    /// Its free speed over kTypicalSpeedMmPerS. A wait costs a slow walker less, in metres of its own
    /// walking.
    float speed_ratio = 1;
    /// As in RouteState.
    bool has_left_queue = false;
    bool is_diverted = false;
  };

  struct Choice {
    uint32_t passage = kNoIndex;
    /// Whether an uninformed walker sets out on a detour.
    bool leaves_queue = false;
  };

  /// `free_route` has a passage.
  PassageChooser(RouteView& view, const RouteTarget& destination, const Walker& walker,
                 const FreeRoute& free_route, Attitude attitude);

  /// The cheapest passage, for a walker that has just crossed `previous`, which may be kNoIndex.
  Choice choose_passage(uint32_t previous);

  /// `current`, or with some probability a cheaper passage. `random_share` is uniform in [0, 1].
  Choice review_passage(uint32_t current, float random_share);

 private:
  struct Candidate {
    uint32_t passage = kNoIndex;
    /// Of the whole route.
    float cost = 0;
    /// The part of it up to the passage, and the part that queues beyond the passage cause.
    float local_cost = 0;
    float onward_delay = 0;
    /// The part of `local_cost` that the queue at the passage causes.
    float wait = 0;
    /// Whether its walk is much longer than that of the free route.
    bool is_detour = false;
    /// Where the route crosses the passage; kNoIndex in an estimate.
    uint32_t anchor = kNoIndex;
  };

  /// `onward_cost` includes `onward_delay`, and both are those of the typical speed.
  Candidate make_candidate(uint32_t passage, float distance, float onward_cost, float onward_delay) const;
  /// The cost that queues add beyond `anchor`. A queue that reaches back over the free passage can have the
  /// walker near its front, so it counts with the wait behind those who are nearer, if that is below its
  /// toll.
  float compute_onward_delay(uint32_t anchor) const;
  /// The candidate that crosses its passage at `anchor`, with the queues beyond that the walker knows.
  Candidate evaluate_anchor(uint32_t anchor, float distance, float onward_cost) const;
  /// The cost is infinite if the passage is out of reach or does not lead to the destination.
  Candidate evaluate_passage(uint32_t passage) const;
  /// The options other than `excluded` whose cost may be below `max_cost`, by their lower bounds.
  std::vector<Candidate> list_candidates(uint32_t excluded, float max_cost) const;
  /// Whether `other` is a detour that leads to the queue that delays `own`.
  bool rejoins_queue(const Candidate& own, const Candidate& other) const;
  Choice make_choice(const Candidate& candidate) const;

  RouteView& view_;
  const RouteGraph& graph_;
  const RouteTarget& destination_;
  const Walker& walker_;
  const FreeRoute& free_route_;
  const OnwardRoutes& routes_;
  Attitude attitude_;
};

}  // namespace throng
