#include "report/statistics.h"

#include <algorithm>
#include <boost/math/distributions/students_t.hpp>
#include <cmath>
#include <numeric>

#include "base/error.h"

namespace throng {

SampleStatistics compute_statistics(std::vector<double> sample, double resolution) {
  THRONG_CHECK(!sample.empty());
  std::ranges::sort(sample);
  const auto size = static_cast<double>(sample.size());
  const double mean = std::accumulate(sample.begin(), sample.end(), 0.0) / size;
  const double percentile = sample[(sample.size() * 95 + 99) / 100 - 1];
  if (sample.size() == 1) return {mean, percentile, NAN, NAN, NAN};
  double square_sum = 0;
  for (const double value : sample) square_sum += (value - mean) * (value - mean);
  const double deviation = std::sqrt(square_sum / (size - 1));
  const boost::math::students_t distribution(size - 1);
  const double t_value = std::abs(mean) * std::sqrt(size) / std::max(deviation, resolution / std::sqrt(6.0));
  return {mean, percentile, deviation,
          boost::math::quantile(distribution, 0.975) * deviation / std::sqrt(size),
          2 * boost::math::cdf(boost::math::complement(distribution, t_value))};
}

std::vector<double> adjust_p_values(std::span<const double> p_values) {
  std::vector<size_t> order(p_values.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return p_values[index]; });
  std::vector<double> adjusted(p_values.size());
  double bound = 0;
  for (size_t rank = 0; rank < order.size(); ++rank) {
    bound = std::max(bound, p_values[order[rank]] * static_cast<double>(order.size() - rank));
    adjusted[order[rank]] = std::min(bound, 1.0);
  }
  return adjusted;
}

}  // namespace throng
