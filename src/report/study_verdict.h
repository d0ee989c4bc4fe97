#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

// The wording of a study's results. A case is the baseline or a variant of study.json.

namespace throng {

/// "baseline", or what the case closes and opens.
std::string describe_case(const nlohmann::ordered_json& study_case);

/// Such as "3 evacuated, 2 trapped".
std::string describe_end_reasons(const nlohmann::ordered_json& study_case);

/// Says whether everybody left, and of a variant, which measures and groups change beyond chance.
std::string describe_verdict(const nlohmann::ordered_json& study, const nlohmann::ordered_json& study_case);

/// The keys of the variant's `groups`, the most harmed first.
std::vector<std::string> rank_groups(const nlohmann::ordered_json& variant);

/// The few groups that the variant harms most, and by how much.
std::string describe_harmed_groups(const nlohmann::ordered_json& variant);

/// The events of `variant` that runs end before, such as "the closure a@200 never happened"; empty without
/// any.
std::string describe_late_events(const nlohmann::ordered_json& variant);

}  // namespace throng
