#pragma once

#include <cstdint>
#include <string>

// Seeded scenarios in which every agent can finish.

namespace throng {

/// A four-way junction with random angles and lane counts, and saturated flows for all turns.
std::string make_junction_scenario(uint32_t seed);

/// A grid with blocks of 12 to 70 m, one-way streets, and more vehicles than it holds.
std::string make_grid_scenario(uint32_t seed);

/// A one-way ring round a block, with overloaded entries and exits that lead to dead ends.
std::string make_ring_scenario(uint32_t seed);

/// An overloaded loop of one-way streets that are longer than any range. At its entry, vehicles wait behind
/// those that turn into a side street with a crowded crosswalk.
std::string make_jammed_loop_scenario(uint32_t seed);

/// Winding roads with dense vertices, acute angles and crossings without a vertex, which close and reopen.
std::string make_tangle_scenario(uint32_t seed);

/// A ring with three streets to exits, all bent and drawn in short roads. Roads and exits close and reopen.
std::string make_short_road_scenario(uint32_t seed);

/// A road with one or two crosswalks for continuous crowds; the queue at one reaches across the other.
std::string make_crossing_scenario(uint32_t seed);

/// A junction, origins and destinations in a square full of walking, waiting and newly born pedestrians.
std::string make_square_scenario(uint32_t seed);

/// A walkable strip along a lane, with pedestrians in it. It is a dead end, or becomes one when a door
/// closes.
std::string make_strip_scenario(uint32_t seed);

/// The same with a door across the whole road, which closes and reopens.
std::string make_gated_strip_scenario(uint32_t seed);

/// A rotated street without sidewalks, and one or two paths across it. Pedestrians walk between the ends of
/// all.
std::string make_narrow_crossing_scenario(uint32_t seed);

enum class GateUse : uint8_t { kAbsent, kOpen, kClosing, kAlternating };

/// When the gate of GateUse::kClosing closes, in seconds.
inline constexpr int kGateCloseTime = 30;

/// Two blocks with overloaded streets. `gate` crosses the one along y = 0 at x = 0. With GateUse::kClosing,
/// which never reopens it, all streets are two-way.
std::string make_gate_scenario(uint32_t seed, GateUse use);

}  // namespace throng
