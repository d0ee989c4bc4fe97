#include "compiler/population/cohort_tables.h"

#include <cmath>
#include <numeric>

namespace throng {
namespace {

constexpr uint32_t kQuantileIntervalCount = 1024;
/// In standard deviations. Equal intervals meet it for bounds within about 3 standard deviations.
constexpr double kMaxInterpolationError = 0.02;
/// If the nearer bound is this many standard deviations from the center, all values round to that bound.
constexpr double kMaxDeviation = 1e5;

/// The quantiles of the standard normal distribution, truncated to [low, high], at the ascending
/// `probabilities`, by integrating its density.
/// The density is relative to its maximum, so an interval far in a tail does not underflow.
std::vector<double> compute_normal_quantiles(double low, double high, std::span<const double> probabilities) {
  constexpr int kStepCount = 8192;
  constexpr double kNegligibleExponent = 16;
  const double mode = std::clamp(0.0, low, high);
  const double reach = std::sqrt(mode * mode + 2 * kNegligibleExponent);
  low = std::max(low, -reach);
  const double step = (std::min(high, reach) - low) / kStepCount;
  std::vector<double> sums = {0};
  for (int index = 0; index < kStepCount; ++index) {
    const double value = low + (index + 0.5) * step;
    sums.push_back(sums.back() + std::exp((mode * mode - value * value) / 2));
  }
  std::vector<double> quantiles;
  for (uint32_t index = 0; const double probability : probabilities) {
    const double sum = sums.back() * probability;
    while (index + 1 < kStepCount && sums[index + 1] < sum) ++index;
    quantiles.push_back(low + step * (index + (sum - sums[index]) / (sums[index + 1] - sums[index])));
  }
  return quantiles;
}

/// The probabilities of a table's quantiles up to the median.
std::vector<double> list_lower_probabilities(bool is_graded) {
  std::vector<double> probabilities;
  for (uint32_t probability = 0; probability <= 1U << 31;) {
    probabilities.push_back(probability * 0x1p-32);
    probability += is_graded ? 1U << QuantileTable::compute_graded_shift(probability)
                             : static_cast<uint32_t>(0x1p32 / kQuantileIntervalCount);
  }
  return probabilities;
}

/// The quantiles at `probabilities`, which end with 0.5, and at their complements. Each tail is integrated
/// from its own end, which keeps its precision.
std::vector<double> compute_symmetric_quantiles(double low, double high,
                                                std::span<const double> probabilities) {
  std::vector<double> quantiles = compute_normal_quantiles(low, high, probabilities);
  const std::vector<double> mirrored = compute_normal_quantiles(-high, -low, probabilities);
  std::transform(mirrored.rbegin() + 1, mirrored.rend(), std::back_inserter(quantiles), std::negate());
  return quantiles;
}

std::vector<double> compute_quantiles(const Distribution& distribution) {
  const auto& [kind, center, spread, min, max] = distribution;
  if (kind == Distribution::Kind::kConstant) return {center};
  if (kind == Distribution::Kind::kUniform && min < max) return {min, max};
  if (spread == 0 || min == max) return {std::clamp(center, min, max)};
  const bool is_normal = kind == Distribution::Kind::kNormal;
  const auto standardize = [&](double value) {
    return (is_normal ? value - distribution.center : std::log(value / distribution.center)) /
           distribution.spread;
  };
  if (std::max(standardize(min), -standardize(max)) > kMaxDeviation) return {std::clamp(center, min, max)};
  const auto compute_values = [&](const std::vector<double>& probabilities) {
    std::vector<double> values =
        compute_symmetric_quantiles(standardize(min), standardize(max), probabilities);
    for (double& value : values) {
      value = std::clamp(is_normal ? center + spread * value : center * std::exp(spread * value), min, max);
    }
    return values;
  };
  // Linear interpolation is worst in the first and the last interval; these are their ends and midpoints.
  const std::vector<double> probes =
      compute_values({0, 0.5 / kQuantileIntervalCount, 1.0 / kQuantileIntervalCount, 0.5});
  const auto measure_error = [&](size_t index) {
    return std::abs(standardize((probes[index - 1] + probes[index + 1]) / 2) - standardize(probes[index]));
  };
  const bool is_graded =
      std::max(measure_error(1), measure_error(probes.size() - 2)) > kMaxInterpolationError;
  return compute_values(list_lower_probabilities(is_graded));
}

class QuantileTableBuilder {
 public:
  explicit QuantileTableBuilder(std::vector<int32_t>& quantiles) : quantiles_(quantiles) {}

  /// The table of `distribution` times `scale`; equal requests share one.
  QuantileTable add_table(const Distribution& distribution, double scale) {
    const auto& [kind, center, spread, min, max] = distribution;
    const auto [entry, is_new] = tables_.try_emplace({kind, center, spread, min, max, scale});
    if (is_new) {
      const std::vector<double> values = compute_quantiles(distribution);
      entry->second = {static_cast<uint32_t>(quantiles_.size()), static_cast<uint32_t>(values.size() - 1)};
      for (const double value : values)
        quantiles_.push_back(static_cast<int32_t>(std::lround(value * scale)));
    }
    return entry->second;
  }

 private:
  std::vector<int32_t>& quantiles_;
  std::map<std::tuple<Distribution::Kind, double, double, double, double, double>, QuantileTable> tables_;
};

}  // namespace

const CohortSpec& get_cohort_spec(const Scenario& scenario, uint32_t cohort) {
  return cohort < scenario.groups.size() ? scenario.groups[cohort]
                                         : scenario.sources[cohort - scenario.groups.size()];
}

CohortTables build_cohort_tables(const Scenario& scenario) {
  CohortTables tables;
  QuantileTableBuilder quantiles(tables.quantiles);
  std::vector<uint32_t> all_exits(scenario.exits.size());
  std::iota(all_exits.begin(), all_exits.end(), 0);
  tables.exit_sets.add_set(all_exits);
  EntityId next_id = 0;
  for (uint32_t index = 0; index < scenario.groups.size() + scenario.sources.size(); ++index) {
    const CohortSpec& spec = get_cohort_spec(scenario, index);
    const ProfileSpec& profile = scenario.profiles[spec.profile];
    Cohort& cohort = tables.cohorts.emplace_back(Cohort{
        .kind = index < scenario.groups.size() ? Cohort::Kind::kGroup : Cohort::Kind::kSource,
        .first_id = next_id,
        .count = spec.count,
        .start = spec.start,
        .end = spec.end,
        .level = spec.level,
        .speed_mm_per_s = quantiles.add_table(profile.speed, kMillimetresPerMetre),
        .radius_mm = quantiles.add_table(profile.radius, kMillimetresPerMetre),
        .start_delay_ticks = quantiles.add_table(spec.start_delay, kTicksPerSecond),
        .first_via = static_cast<uint32_t>(tables.vias.size()),
        .via_count = static_cast<uint32_t>(spec.via.size()),
        .exit_set = spec.exits.empty() ? 0 : tables.exit_sets.add_set(spec.exits),
        .uninformed_share = static_cast<float>(profile.uninformed_share),
    });
    cohort.max_radius_mm = tables.quantiles[cohort.radius_mm.first + cohort.radius_mm.interval_count];
    if (spec.departure) {
      const QuantileTable table = cohort.departure_ticks =
          quantiles.add_table(*spec.departure, kTicksPerSecond);
      cohort.start = tables.quantiles[table.first];
      cohort.end = tables.quantiles[table.first + table.interval_count];
    }
    for (const ViaSpec& via : spec.via) tables.vias.push_back({via.zone, via.until.value_or(kNoTick)});
    next_id += spec.count;
  }
  for (const VehicleFlowSpec& flow : scenario.vehicles) {
    tables.cohorts.push_back({Cohort::Kind::kVehicleFlow, next_id, flow.count, flow.start, flow.end});
    next_id += flow.count;
  }
  return tables;
}

}  // namespace throng
