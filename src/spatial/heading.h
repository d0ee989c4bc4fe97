#pragma once

#include <array>
#include <cstdint>

namespace throng {

struct FloatVector {
  float x = 0;
  float y = 0;
};

/// Entity::heading counts 256ths of a turn, counter-clockwise from the x axis.
inline constexpr int kHeadingCount = 256;

/// The unit vector of each heading; exactly symmetric about the axes and the diagonals.
inline constexpr std::array<FloatVector, kHeadingCount> kHeadingVectors = [] {
  constexpr int kQuarter = kHeadingCount / 4;
  const auto compute_sine = [](int heading) {
    const double angle = heading * (6.283185307179586 / kHeadingCount);
    double term = angle;
    double sum = 0;
    for (int power = 1; power < 30; power += 2) {
      sum += term;
      term *= -angle * angle / ((power + 1) * (power + 2));
    }
    return static_cast<float>(sum);
  };
  std::array<FloatVector, kHeadingCount> vectors;
  for (int heading = 0; heading < kHeadingCount; ++heading) {
    vectors[heading] = heading < kQuarter
                           ? FloatVector{compute_sine(kQuarter - heading), compute_sine(heading)}
                           : FloatVector{0.0F - vectors[heading - kQuarter].y, vectors[heading - kQuarter].x};
  }
  return vectors;
}();

constexpr FloatVector get_heading_vector(uint8_t heading) {
  return kHeadingVectors[heading];
}

}  // namespace throng
