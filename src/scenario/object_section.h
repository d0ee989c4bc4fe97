#pragma once

#include <string_view>

namespace throng {

/// A section of the scenario file that lists objects with IDs.
struct ObjectSection {
  std::string_view key;
  /// Names one object in error messages.
  std::string_view noun;

  bool operator==(const ObjectSection&) const = default;
};

// The sections that others reference. Any other section is defined in the file that reads it.
inline constexpr ObjectSection kLevelSection = {"levels", "level"};
inline constexpr ObjectSection kConnectorSection = {"connectors", "connector"};
inline constexpr ObjectSection kDoorSection = {"doors", "door"};
inline constexpr ObjectSection kExitSection = {"exits", "exit"};
inline constexpr ObjectSection kZoneSection = {"zones", "zone"};
inline constexpr ObjectSection kProfileSection = {"profiles", "profile"};
inline constexpr ObjectSection kRoadSection = {"roads", "road"};

}  // namespace throng
