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
THRONG_PARAMETER kRelaxation = 0.4F;

/// Speed from headway: (headway - 2 * radius - kStandingGapMm) / kTimeGapTicks.
THRONG_PARAMETER kStandingGapMm = 250;
THRONG_PARAMETER kTimeGapTicks = 4.9F;
/// A pedestrian is queued when its headway to a neighbour with its own direction allows less than this step.
THRONG_PARAMETER kQueuedStepMm = 30;
/// With W the weighted count of the neighbours ahead, the free speed is divided by
/// 1 + kCrowdSlowdown * W + (W / kJamCrowding)^4, but by at most kMaxSlowdown.
THRONG_PARAMETER kCrowdSlowdown = 0.035F;
THRONG_PARAMETER kJamCrowding = 100;
THRONG_PARAMETER kMaxSlowdown = 4;

/// The sidestep that a near neighbour causes at a closing speed of 4 m/s, and the bound on their sum.
THRONG_PARAMETER kSidestepMm = 90;
THRONG_PARAMETER kMaxSidestepMm = 50;
/// The repulsion between two bodies of the default radius in contact.
THRONG_PARAMETER kBodyRepulsionMm = 100;
/// The repulsion of the nearest wall at contact, and the gap at which it ends.
THRONG_PARAMETER kWallRepulsionMm = 68;
THRONG_PARAMETER kWallRepulsionRangeMm = 280;

/// The least target step of a ranked pedestrian, and the step of one that retreats.
THRONG_PARAMETER kRankedStepMm = 40;
/// The amplitude, per axis, of a ranked pedestrian's random step.
THRONG_PARAMETER kRankedNoiseMm = 30;
/// A pedestrian that advances less than this, or a quarter of its free step, makes no progress.
inline constexpr float kProgressStepMm = 10;
inline constexpr int32_t kRetreatRangeMm = 1500;
/// A standing pedestrian gives way to a ranked one within this range.
inline constexpr int32_t kGiveWayRangeMm = 1000;

}  // namespace throng
