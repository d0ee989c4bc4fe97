#pragma once

#include <cstdint>

// The calibrated constants of the pedestrian rules (docs/model.md). A step is a displacement in millimetres
// per tick, so a step of 100 is 1 m/s.

namespace throng {

#ifdef THRONG_TUNING
#define THRONG_PARAMETER inline float
#else
#define THRONG_PARAMETER inline constexpr float
#endif

/// The bounds that the 16-bit arithmetic of the step supports.
inline constexpr int32_t kMaxStepMm = 500;
inline constexpr int32_t kMaxRadiusMm = 500;
/// A step that changes the elevation by more is not taken.
inline constexpr int32_t kMaxClimbMm = 500;

/// The fraction of the difference between the target step and the last step that one tick removes.
THRONG_PARAMETER kRelaxation = 0.32F;

/// Speed from headway: (headway - 2 * radius - kStandingGapMm) / kTimeGapTicks.
THRONG_PARAMETER kStandingGapMm = 153;
THRONG_PARAMETER kTimeGapTicks = 5.2F;
/// A pedestrian is queued when its headway to a neighbour with its own direction allows less than this step.
THRONG_PARAMETER kQueuedStepMm = 30;
/// With W the weighted count of the neighbours ahead, the free speed is divided by 1 + kCrowdSlowdown * W,
/// and the resulting speed is multiplied by 1 - (W / kJamCrowding)^4. The latter bounds a queue's density.
THRONG_PARAMETER kCrowdSlowdown = 0.006F;
THRONG_PARAMETER kJamCrowding = 19.6F;
/// A pedestrian is also queued when the weighted count of those with its own direction reaches this share of
/// kJamCrowding.
THRONG_PARAMETER kQueuedCrowdingShare = 0.7F;
/// Pressure from behind: the step grows by this fraction for each weighted neighbour that there is more
/// behind than ahead, up to a factor of kMaxUrge.
THRONG_PARAMETER kUrge = 0.37F;
THRONG_PARAMETER kMaxUrge = 1.82F;

/// With at least kQuantizedNeighborCount neighbours, a step changes by multiples of kStepQuantumMm per axis,
/// which keeps deltas small.
THRONG_PARAMETER kStepQuantumMm = 4;
inline constexpr float kQuantizedNeighborCount = 3;
/// Bounds what the quantum and the rounding to millimetres add to the length of a step.
THRONG_PARAMETER kStepRoundingMm = 0.71F * (kStepQuantumMm + 1);

/// The sidestep that a near neighbour causes at a closing speed of 4 m/s, and the bound on their sum.
THRONG_PARAMETER kSidestepMm = 140;
THRONG_PARAMETER kMaxSidestepMm = 31;
/// The repulsion between two bodies of the default radius in contact.
THRONG_PARAMETER kBodyRepulsionMm = 37;
/// The repulsion of a wall at contact, relative to the free step, and the gap at which it ends.
THRONG_PARAMETER kWallRepulsion = 1.05F;
THRONG_PARAMETER kWallRepulsionRangeMm = 445;

/// The least target step of a ranked pedestrian, and the step of one that retreats.
THRONG_PARAMETER kRankedStepMm = 40;
/// The amplitude, per axis, of a ranked pedestrian's random step.
THRONG_PARAMETER kRankedNoiseMm = 25;
/// A pedestrian that advances less than this, or a quarter of its free step, makes no progress.
inline constexpr float kProgressStepMm = 10;
inline constexpr int32_t kRetreatRangeMm = 1500;
/// A pedestrian with fewer neighbours, as in a narrow passage, retreats with the one in front of it, up to
/// kFollowGapMm from it. In the open, a retreat would spread backwards through a whole crowd.
THRONG_PARAMETER kFollowNeighborCount = 75;
inline constexpr int32_t kFollowGapMm = 500;
/// A standing pedestrian gives way to a ranked one within this range.
inline constexpr int32_t kGiveWayRangeMm = 750;

}  // namespace throng
