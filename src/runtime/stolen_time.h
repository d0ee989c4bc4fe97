#pragma once

#include <chrono>

namespace throng {

/// As Environment::get_stolen_time.
std::chrono::microseconds read_stolen_time();

}  // namespace throng
