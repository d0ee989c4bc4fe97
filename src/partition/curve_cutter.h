#pragma once

#include <cstdint>
#include <vector>

namespace throng {

/// Regions in curve order, and nodes by index.
struct CurveProblem {
  /// Per region; positive.
  std::vector<double> costs;
  /// Per region: the current owner, or kNoIndex.
  std::vector<uint32_t> owners;
  /// Per node; positive.
  std::vector<double> speeds;
  /// Per node, the index of the first node of its zone.
  std::vector<uint32_t> zones;
};

/// The owner of each region. Each zone gets one part of the curve, and each node one range of that, in
/// proportion to its speed and near its current regions.
std::vector<uint32_t> cut_curve(const CurveProblem& problem);

}  // namespace throng
