#pragma once

#include "importer/metro/metro_plan.h"

namespace throng {

/// Adds the roads, their exits and `car_count` cars, and returns the capacity of those exits.
ExitCapacity build_metro_traffic(CityBuilder& builder, const MetroPlan& plan, uint32_t car_count);

}  // namespace throng
