#pragma once

#include <cstdint>

// The calibrated constants of the pedestrian rules (docs/model.md). A step is a displacement in millimetres
// per tick, so a step of 100 is 1 m/s.

namespace throng {

/// The bounds that the 16-bit arithmetic of the step supports.
inline constexpr int32_t kMaxStepMm = 500;
inline constexpr int32_t kMaxRadiusMm = 500;
/// A step that changes the elevation by more is not taken.
inline constexpr int32_t kMaxClimbMm = 500;

/// The fraction of the difference between the target step and the last step that one tick removes.
inline constexpr float kRelaxation = 0.3F;

/// Speed from headway: (headway - 2 * radius - kStandingGapMm) / kTimeGapTicks.
inline constexpr float kStandingGapMm = 148;
inline constexpr float kTimeGapTicks = 5.5F;
/// A pedestrian is queued when its headway to a neighbour with its own direction allows less than this step.
inline constexpr float kQueuedStepMm = 30;
/// With W the weighted count of the neighbours ahead, the free speed is divided by 1 + kCrowdSlowdown * W,
/// and the resulting speed is multiplied by 1 - (W / kJamCrowding)^4. The latter bounds a queue's density.
inline constexpr float kCrowdSlowdown = 0.005F;
inline constexpr float kJamCrowding = 20.3F;
/// A pedestrian is also queued when the weighted count of those with its own direction reaches this share of
/// kJamCrowding.
inline constexpr float kQueuedCrowdingShare = 0.7F;
/// Pressure from behind: the step grows by this fraction for each weighted neighbour that there is more
/// behind than ahead, up to a factor of kMaxUrge.
inline constexpr float kUrge = 0.25F;
inline constexpr float kMaxUrge = 1.5F;

/// With at least kQuantizedNeighborCount neighbours and a free step of kQuantizedFreeStepMm, a step changes
/// by multiples of kStepQuantumMm per axis, which keeps deltas small.
inline constexpr float kStepQuantumMm = 4;
inline constexpr float kQuantizedNeighborCount = 3;
inline constexpr float kQuantizedFreeStepMm = 25;
/// Bounds what the quantum and the rounding to millimetres add to the length of a step.
inline constexpr float kStepRoundingMm = 0.71F * (kStepQuantumMm + 1);

/// The sidestep that a near neighbour causes at a closing speed of 4 m/s, and the bound on their sum.
inline constexpr float kSidestepMm = 125;
inline constexpr float kMaxSidestepMm = 33;
/// With room to walk round others, both are up to kMaxAgility times as large; this factor falls to 1 as the
/// weighted count of all neighbours rises to kAgilityCrowding.
inline constexpr float kMaxAgility = 3;
inline constexpr float kAgilityCrowding = 8;
/// The repulsion between two bodies of the default radius in contact.
inline constexpr float kBodyRepulsionMm = 40;
/// The repulsion of a wall at contact, relative to the free step, and the gap at which it ends.
inline constexpr float kWallRepulsion = 0.8F;
inline constexpr float kWallRepulsionRangeMm = 435;

/// The least target step of a ranked pedestrian, and the step of one that retreats.
inline constexpr float kRankedStepMm = 40;
/// The amplitude, per axis, of a ranked pedestrian's random step.
inline constexpr float kRankedNoiseMm = 25;
/// A pedestrian that advances less than this, or a quarter of its free step, makes no progress.
inline constexpr float kProgressStepMm = 10;
inline constexpr int32_t kRetreatRangeMm = 1500;
/// A pedestrian with fewer neighbours, as in a narrow passage, retreats with the one in front of it, up to
/// kFollowGapMm from it. In the open, a retreat would spread backwards through a whole crowd.
inline constexpr float kFollowNeighborCount = 75;
inline constexpr int32_t kFollowGapMm = 500;
/// A standing pedestrian gives way to a dominant one within this range.
inline constexpr int32_t kGiveWayRangeMm = 750;

}  // namespace throng
