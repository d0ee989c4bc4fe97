#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "world/world.h"

namespace throng {

struct StudyPlan {
  std::shared_ptr<const World> world;
  /// The baseline, then the variants. Pair i runs each with its seed + i.
  std::vector<RunDefinition> cases;
  uint32_t seed_count = 0;
  size_t thread_count = 1;
};

/// Statistics of one measure over the seeds.
struct SampleStatistics {
  double mean = 0;
  double standard_deviation = 0;
  /// The smallest value that at least 95% of the sample do not exceed.
  double percentile_95 = 0;
  /// Of the two-sided 95% confidence interval of the mean (Student's t).
  double confidence_half_width = 0;
};

/// `sample` has at least two values.
SampleStatistics compute_statistics(std::vector<double> sample);

/// Runs every case with every seed, and returns the contents of study.json. `report_progress` receives the
/// number of finished runs, from one thread at a time.
nlohmann::ordered_json run_study(const StudyPlan& plan, const std::function<void(size_t)>& report_progress);

}  // namespace throng
