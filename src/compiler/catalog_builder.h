#pragma once

#include "scenario/scenario.h"
#include "world/catalog.h"

namespace throng {

/// The catalog of `scenario`, including the bounds of its world.
Catalog build_catalog(const Scenario& scenario);

}  // namespace throng
