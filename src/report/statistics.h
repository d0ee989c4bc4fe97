#pragma once

#include <span>
#include <vector>

namespace throng {

/// Of one measure over the seeds.
struct SampleStatistics {
  double mean = 0;
  /// The smallest value that at least 95% of the sample do not exceed.
  double percentile_95 = 0;
  /// The remaining fields need at least two values, and are NaN with one.
  double standard_deviation = 0;
  /// Of the two-sided 95% confidence interval of the mean (Student's t).
  double confidence_half_width = 0;
  /// Of the two-sided t-test against a mean of zero.
  double p_value = 0;
};

/// `sample` is not empty, and its values are differences of numbers that were rounded to `resolution`. The
/// test assumes at least the error of that rounding, so that a few equal values do not count as certain.
SampleStatistics compute_statistics(std::vector<double> sample, double resolution);

/// Holm's adjustment: the chance that any true null hypothesis has a result below x is at most x.
std::vector<double> adjust_p_values(std::span<const double> p_values);

}  // namespace throng
