#pragma once

#include <vector>

#include "model/core/congestion_table.h"
#include "routing/cost_field.h"

namespace throng {

/// Router::list_fields for the pedestrians' section of `table`.
std::vector<TableField> list_table_fields(const CongestionTable& table);

}  // namespace throng
