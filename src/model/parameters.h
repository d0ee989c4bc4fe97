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
inline constexpr float kStandingGapMm = 113;
inline constexpr float kTimeGapTicks = 6.8F;
/// With W the weighted count of the neighbours ahead, the free speed is divided by 1 + kCrowdSlowdown * W,
/// and the resulting speed is multiplied by 1 - (W / kJamCrowding)^4. The latter bounds a queue's density.
inline constexpr float kCrowdSlowdown = 0.04F;
inline constexpr float kJamCrowding = 18.9F;
/// The imbalance is the weighted count of the neighbours behind minus W. Between the following two values it
/// raises the step by a fraction from 0 to kUrge + kUrgePerCrowding * W.
inline constexpr float kMinUrgeImbalance = 0.6F;
inline constexpr float kFullUrgeImbalance = 1.4F;
inline constexpr float kUrge = 1.4F;
inline constexpr float kUrgePerCrowding = 0.125F;
/// Each unit of imbalance also takes this off the step that the headway allows, so a long queue does not
/// raise the flow of a narrow door.
inline constexpr float kBrakingMm = 4.9F;
/// A pedestrian is queued when its headway to a neighbour with its own direction allows less than this step,
/// or when the weighted count of such neighbours ahead exceeds kQueuedCrowding.
inline constexpr float kQueuedStepMm = 30;
inline constexpr float kQueuedCrowding = 6;
/// A pedestrian is opposed when the weighted count of the other neighbours ahead exceeds this.
inline constexpr float kOpposedCrowding = 4;

/// With at least kQuantizedNeighborCount neighbours and a free step of kQuantizedFreeStepMm, a step changes
/// by multiples of kStepQuantumMm per axis, which keeps deltas small.
inline constexpr float kStepQuantumMm = 4;
inline constexpr float kQuantizedNeighborCount = 3;
inline constexpr float kQuantizedFreeStepMm = 25;
/// Bounds what the quantum and the rounding to millimetres add to the length of a step.
inline constexpr float kStepRoundingMm = 0.71F * (kStepQuantumMm + 1);

/// The sidestep that a near neighbour causes at a closing speed of 4 m/s, and the bound on their sum.
inline constexpr float kSidestepMm = 136;
inline constexpr float kMaxSidestepMm = 120;
/// With room to walk round others, a sidestep is up to kMaxAgility times as large; this factor falls to 1 as
/// the weighted count of all neighbours rises to kAgilityCrowding.
inline constexpr float kMaxAgility = 2.7F;
inline constexpr float kAgilityCrowding = 8;
/// In a dense crowd those who stand make room for those who move: the bound on the sidestep is divided by
/// 1 + kStreamInertia * (last forward step) * (weighted count of all neighbours - kStreamCrowding).
inline constexpr float kStreamCrowding = 19;
inline constexpr float kStreamInertia = 0.0067F;

/// The repulsion between two bodies of the default radius in contact. With C the sum of a body's repulsions
/// in that unit, each is multiplied by 1 + kBodyStiffening * C^4, which bounds the density of opposed crowds.
inline constexpr float kBodyRepulsionMm = 75;
inline constexpr float kBodyStiffening = 0.17F;
/// The repulsion of a wall at contact, relative to the free step. It grows with the excess of W over
/// kWallCrowding, and ends at a gap of kWallRepulsionRangeMm.
inline constexpr float kMinWallRepulsion = 0.23F;
inline constexpr float kMaxWallRepulsion = 1.57F;
inline constexpr float kWallCrowding = 3.3F;
inline constexpr float kWallRepulsionPerCrowding = 0.46F;
inline constexpr float kWallRepulsionRangeMm = 345;

/// The least target step of a ranked pedestrian, and the step of one that retreats.
inline constexpr float kRankedStepMm = 84;
/// The amplitude, per axis, of a ranked pedestrian's random step.
inline constexpr float kRankedNoiseMm = 25;
/// A pedestrian that advances less than this, or a quarter of its free step, makes no progress.
inline constexpr float kProgressStepMm = 10;
inline constexpr int32_t kRetreatRangeMm = 1500;
/// Only a pedestrian with fewer neighbours retreats. In a deep crowd a retreat would compress those behind.
inline constexpr float kRetreatNeighborCount = 75;
/// A pedestrian retreats with the one in front of it, up to this gap from it.
inline constexpr int32_t kFollowGapMm = 500;
/// A standing pedestrian gives way to a dominant one within this range.
inline constexpr int32_t kGiveWayRangeMm = 750;

}  // namespace throng
