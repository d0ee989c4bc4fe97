#include "scenario/distribution_reader.h"

#include <algorithm>
#include <cmath>

#include "scenario/value_parsers.h"

namespace throng {
namespace {

/// A bound that the file omits lies this many standard deviations from the centre.
constexpr double kDefaultDeviationCount = 3;
constexpr double kMaxSigma = 10;

Distribution parse_uniform(const YamlNode& node, const ValueRange& range) {
  parse_pair(node, "[min, max]");
  const double min = parse_number(*node.children[0], range);
  const double max = parse_number(*node.children[1], range);
  return {Distribution::Kind::kUniform, (min + max) / 2, 0, min, max};
}

Distribution parse_normal(const YamlNode& node, const ValueRange& range) {
  parse_pair(node, "[mean, standard deviation]");
  const double mean = parse_number(*node.children[0], range);
  const double deviation = parse_number(*node.children[1], {0, range.max, range.unit});
  const double margin = kDefaultDeviationCount * deviation;
  return {Distribution::Kind::kNormal, mean, deviation, std::max(range.min, mean - margin),
          std::min(range.max, mean + margin)};
}

Distribution parse_lognormal(const YamlNode& node, const ValueRange& range) {
  parse_pair(node, "[median, sigma]");
  const double median = parse_number(*node.children[0], range);
  const double sigma = parse_number(*node.children[1], {0, kMaxSigma});
  if (median == 0) throw LineError(node.line, "the median must be above 0");
  // Single precision discards the last bits, in which exp differs between processors.
  const double factor = static_cast<float>(std::exp(kDefaultDeviationCount * sigma));
  return {Distribution::Kind::kLognormal, median, sigma, std::max(range.min, median / factor),
          std::min(range.max, median * factor)};
}

}  // namespace

Distribution read_distribution(MappingReader& parent, const YamlNode& node, const ValueRange& range) {
  if (node.kind == YamlNode::Kind::kSequence) {
    throw LineError(node.line,
                    "expected a number or a distribution such as {{uniform: [min, max]}}, found a list");
  }
  if (node.kind != YamlNode::Kind::kMapping) {
    const double value = parse_number(node, range);
    return {Distribution::Kind::kConstant, value, 0, value, value};
  }
  Distribution result;
  const bool is_valid = parent.read_nested(node, [&](MappingReader& reader) {
    reader.read_optional("uniform", [&](auto& value) { result = parse_uniform(value, range); });
    reader.read_optional("normal", [&](auto& value) { result = parse_normal(value, range); });
    reader.read_optional("lognormal", [&](auto& value) { result = parse_lognormal(value, range); });
    if (std::ranges::count_if(std::array{"uniform", "normal", "lognormal"},
                              [&](const char* key) { return reader.has_value(key); }) != 1) {
      reader.add_error("expected exactly one of 'uniform', 'normal' and 'lognormal'");
    }
    if (reader.has_value("uniform")) return;
    reader.read_optional("min", [&](auto& value) { result.min = parse_number(value, range); });
    reader.read_optional("max", [&](auto& value) { result.max = parse_number(value, range); });
  });
  if (is_valid && result.min > result.max) {
    throw LineError(node.line, "min {} is greater than max {}", result.min, result.max);
  }
  return result;
}

}  // namespace throng
