#pragma once

#include <optional>
#include <string_view>
#include <vector>

// The values of OpenStreetMap tags. Each function returns nothing for text that it does not understand.

namespace throng {

/// The parts of `text` between `separator`, without surrounding spaces.
std::vector<std::string_view> split_tag_value(std::string_view text, char separator);

/// A positive length in metres, from "2.5", "2,5 m", "2000 mm", "48\"" or "16'3\"".
std::optional<double> parse_osm_length(std::string_view text);

/// A length, or the lower end of a range such as "0.8-1.2" or "6-10 ft".
std::optional<double> parse_osm_width(std::string_view text);

/// A speed in km/h, from "50", "30 mph", "walk", "DE:urban" or "DE:zone30"; infinite for "none".
std::optional<double> parse_osm_speed(std::string_view text);

/// The least and the greatest level of "1", "-1;0", "0.5" or "-2--1".
std::optional<std::pair<double, double>> parse_osm_levels(std::string_view text);

}  // namespace throng
