#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "report/table.h"

// The results of district_statistics.h as tables.

namespace throng {

struct TitledTable {
  std::string title;
  Table table;
};

/// Of `cases` of study.json, the first of which is the baseline. A cell has a mean, and its change from the
/// baseline. Tables without rows are omitted.
std::vector<TitledTable> tabulate_district(std::span<const nlohmann::ordered_json* const> cases);

/// The persons and clearance times of a comparison, in all and by zone and mode.
Table tabulate_person_changes(const nlohmann::ordered_json& comparison);

}  // namespace throng
