#pragma once

#include <cstdint>
#include <cstdlib>
#include <ranges>
#include <string>

namespace throng {

/// The seeds of a property test: THRONG_SEED_COUNT, or else `default_count`, from THRONG_FIRST_SEED or 1.
inline auto list_test_seeds(uint32_t default_count) {
  const auto read_setting = [](const char* name, uint32_t default_value) {
    const char* text = std::getenv(name);
    return text == nullptr ? default_value : static_cast<uint32_t>(std::stoul(text));
  };
  const uint32_t first_seed = read_setting("THRONG_FIRST_SEED", 1);
  return std::views::iota(first_seed, first_seed + read_setting("THRONG_SEED_COUNT", default_count));
}

}  // namespace throng
