#pragma once

#include <cstdint>
#include <limits>
#include <type_traits>

namespace throng {

/// Index of a state; tick 0 is the initial state, and the step from tick T produces tick T + 1.
using Tick = uint32_t;

// These convert to integers, but neither from them nor to each other, so exchanged arguments do not compile.
/// Version of the region map.
enum Epoch : uint32_t {};
/// A period in which the metadata store is known to have lost no write. Earlier releases had only zero.
enum Incarnation : uint32_t {};
/// One attempt to compute ticks: a start or a recovery of a run. The high half is an Incarnation, and the low
/// half a counter. Zero is none.
enum Generation : uint64_t {};
/// One coordinator's time as the leader; drawn like a Generation. Zero is none.
enum Term : uint64_t {};
/// Identity of a node process and its data directory.
enum NodeId : uint32_t {};

/// Lets fmt print them as integers.
template <typename Identifier>
  requires std::is_enum_v<Identifier> && std::is_convertible_v<Identifier, uint32_t>
constexpr std::underlying_type_t<Identifier> format_as(Identifier identifier) {
  return identifier;
}

constexpr Generation make_generation(Incarnation incarnation, uint32_t counter) {
  return Generation((uint64_t{incarnation} << 32) | counter);
}
/// `number` is a Generation or a Term.
constexpr Incarnation get_incarnation(uint64_t number) {
  return Incarnation(number >> 32);
}
constexpr uint32_t get_generation_counter(uint64_t number) {
  return static_cast<uint32_t>(number);
}

constexpr Epoch& operator++(Epoch& epoch) {
  return epoch = Epoch(epoch + 1);
}
constexpr NodeId& operator++(NodeId& node) {
  return node = NodeId(node + 1);
}

/// Identity of an entity; derived from the scenario alone, so it is equal in every variant.
using EntityId = uint32_t;

/// The absent value of a 32-bit index.
inline constexpr uint32_t kNoIndex = std::numeric_limits<uint32_t>::max();
/// A tick that no run reaches.
inline constexpr Tick kNoTick = std::numeric_limits<Tick>::max();
inline constexpr int kTicksPerSecond = 10;
inline constexpr int kMillimetresPerMetre = 1000;

}  // namespace throng
