#pragma once

#include <cstdint>

// The calibrated constants of the pedestrian rules (docs/model.md). A step is a displacement in millimetres
// per tick, so a step of 100 is 1 m/s.

namespace throng {

/// The bounds that the 16-bit arithmetic of the step supports.
inline constexpr int32_t kMaxStepMm = 500;
inline constexpr int32_t kMaxRadiusMm = 500;

/// The fraction of the difference between the target step and the last step that one tick removes.
inline constexpr float kRelaxation = 0.3F;

/// The front disc touches a walker's centre from ahead. The neighbours in it set the headway and the
/// sidestep.
inline constexpr int32_t kFrontRadiusMm = 950;
/// The crowding W is a weighted sum of the count of all neighbours, of the front weight, and of the forward
/// moment, which is the sum of the distances in metres by which all neighbours are ahead.
inline constexpr float kCountShare = 0.0852F;
inline constexpr float kFrontShare = 1.32F;
inline constexpr float kMomentShare = 0.0915F;

/// Speed from headway: (headway - 2 * radius - kStandingGapMm) / kTimeGapTicks.
inline constexpr float kStandingGapMm = 20.4F;
inline constexpr float kTimeGapTicks = 7.36F;
/// Stairs have their own gaps, and neither kCrowdSlowdown nor pressure from behind. On a short flight those
/// ahead already walk on a level, so the time gap is multiplied by 1 + (kShortFlightMm / run)^2.
inline constexpr float kStairsStandingGapMm = 150;
inline constexpr float kStairsTimeGapTicks = 6;
inline constexpr float kShortFlightMm = 1300;
/// A shorter flight counts as this long, so that the time gap does not slow a lone walker.
inline constexpr float kMinFlightMm = 600;
/// The free speed is divided by 1 + kCrowdSlowdown * W, and the resulting speed is multiplied by
/// 1 - (W / kJamCrowding)^4. The latter bounds a queue's density.
inline constexpr float kCrowdSlowdown = 0.053F;
inline constexpr float kJamCrowding = 19.6F;
/// The imbalance is the negated forward moment. Between the following two values it raises the step by a
/// fraction from 0 to kRearPressureGain + kRearPressureGainPerCrowding * W.
inline constexpr float kMinUrgeImbalance = 3.56F;
inline constexpr float kFullUrgeImbalance = 8.88F;
inline constexpr float kRearPressureGain = 2.06F;
inline constexpr float kRearPressureGainPerCrowding = 0.0768F;
/// Each unit of imbalance also takes this off the step that the headway allows, so a long queue does not
/// raise the flow of a narrow door.
inline constexpr float kBrakingMm = 1.26F;
/// A pedestrian is queued when its headway to a neighbour with its own direction allows less than this step,
/// or when the front weight of such neighbours exceeds kQueuedWeight.
inline constexpr float kQueuedStepMm = 30;
inline constexpr float kQueuedWeight = 2.17F;

/// In the queue of a stated flow limit, the forward step falls to zero as the front weight rises between
/// these two values.
inline constexpr float kMeteredFreeWeight = 4;
inline constexpr float kMeteredJamWeight = 4.5F;
/// It also falls to zero at this much more headway than elsewhere, since walls lower the front weight.
inline constexpr float kMeteredGapMm = 300;
/// Beyond that gap the step rises this much faster than elsewhere, so that the queue can feed a high limit.
inline constexpr float kMeteredHeadwayGain = 1.3F;

/// With at least kQuantizedNeighborCount neighbours and a free step of kQuantizedFreeStepMm, a step changes
/// by multiples of kStepQuantumMm per axis, which keeps deltas small.
inline constexpr float kStepQuantumMm = 5;
inline constexpr float kQuantizedNeighborCount = 3;
inline constexpr float kQuantizedFreeStepMm = 25;
/// Bounds what the quantum and the rounding to millimetres add to the length of a step.
inline constexpr float kStepRoundingMm = 0.71F * (kStepQuantumMm + 1);

/// The sidestep per unit of front weight and metre of lateral offset at a closing speed of 1 m/s, and the
/// bound on its sum.
inline constexpr float kSidestepMm = 26.1F;
inline constexpr float kMaxSidestepMm = 78;
/// The sidestep per unit of the leftward moment, which spreads a crowd over the available width.
inline constexpr float kSpreadMm = 0.237F;
/// With room to walk round others, a sidestep is up to kMaxSidestepGain times as large; this factor falls to
/// 1 as the count of neighbours rises to kAgilityNeighborCount.
inline constexpr float kMaxSidestepGain = 10;
inline constexpr float kAgilityNeighborCount = 11.2F;
/// In a dense crowd those who stand make room for those who move: the bound on the sidestep is divided by
/// 1 + kStreamInertia * (last forward step) * (count of neighbours - kStreamNeighborCount).
inline constexpr float kStreamNeighborCount = 87;
inline constexpr float kStreamInertia = 0.00532F;

/// The repulsion between two bodies of the default radius in contact. With C the sum of a body's repulsions
/// in that unit, each is multiplied by 1 + kBodyStiffening * C^4, which bounds the density of opposed crowds.
inline constexpr float kBodyRepulsionMm = 89;
inline constexpr float kBodyStiffening = 0.178F;
/// The repulsion of a wall at contact, relative to the free step. It grows with the excess of W over
/// kWallCrowding, and ends at a gap of kWallRepulsionRangeMm.
inline constexpr float kMinWallRepulsion = 0.12F;
inline constexpr float kMaxWallRepulsion = 1.79F;
inline constexpr float kWallCrowding = 3.19F;
inline constexpr float kWallRepulsionPerCrowding = 1.22F;
inline constexpr float kWallRepulsionRangeMm = 345;

/// The least target step of a ranked pedestrian, and the step of one that retreats.
inline constexpr float kRankedStepMm = 84;
/// With fewer neighbours, a ranked pedestrian that is not yet dominant looks for a way round them: its
/// sidestep is kRankedStepMm, and changes sides every kDetourTicks.
inline constexpr float kDetourNeighborCount = 7;
inline constexpr uint32_t kDetourTicks = 20;
/// The amplitude, per axis, of a ranked pedestrian's random step.
inline constexpr float kRankedNoiseMm = 25;
/// A pedestrian that advances less than this, or a quarter of its free step, makes no progress.
inline constexpr float kProgressStepMm = 10;
inline constexpr int32_t kRetreatRangeMm = 1500;
/// Only a pedestrian with fewer neighbours retreats. In a deep crowd a retreat would compress those behind.
inline constexpr float kRetreatNeighborCount = 73;
/// A pedestrian retreats with the one in front of it, up to this gap from it.
inline constexpr int32_t kFollowGapMm = 500;
/// A pedestrian without kPassingFlag retreats from one with it that is in its path within this range.
inline constexpr int32_t kEntryRangeMm = 600;
/// Two bodies pass each other where this much width is left.
inline constexpr int32_t kPassingMarginMm = 20;
/// Where they cannot, this replaces kEntryRangeMm, and the path is wider by the margin on each side.
inline constexpr int32_t kSingleFileEntryRangeMm = 1000;
inline constexpr int32_t kSingleFileEntryMarginMm = 150;
/// A standing pedestrian gives way to a dominant one within this range.
inline constexpr int32_t kGiveWayRangeMm = 750;

}  // namespace throng
