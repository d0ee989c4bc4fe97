#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace throng {

/// The subsystems of the model, in the order in which each phase of a step calls them. Pedestrians are first,
/// because the others read their neighbour grid.
enum class SubsystemId : uint8_t { kPedestrians, kVehicles, kExits, kDoors, kBirths, kCount };

inline constexpr auto kSubsystemCount = static_cast<size_t>(SubsystemId::kCount);

template <typename Value>
struct BySubsystem : std::array<Value, kSubsystemCount> {
  Value& get(SubsystemId id) { return (*this)[static_cast<size_t>(id)]; }
  const Value& get(SubsystemId id) const { return (*this)[static_cast<size_t>(id)]; }
};

/// The bits of a congestion key that belong to its subsystem.
inline constexpr int kSectionKeyBitCount = 56;

/// The key in StepOutput::congestion_sums of a sum that the subsystem `id` receives under `section_key`.
constexpr uint64_t make_congestion_key(SubsystemId id, uint64_t section_key) {
  return static_cast<uint64_t>(id) << kSectionKeyBitCount | section_key;
}

}  // namespace throng
