#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace throng {

/// The values are stored, and never change.
enum class ServiceKind : uint8_t { kTrain, kShuttle, kLift };

inline constexpr std::array<std::string_view, 3> kServiceKindNames = {"train", "shuttle", "lift"};

/// The index of a service in a tally. `index` is that of its exit, shuttle or lift.
constexpr uint64_t make_service_index(ServiceKind kind, uint32_t index) {
  return uint64_t{static_cast<uint8_t>(kind)} << 32 | index;
}

}  // namespace throng
