#include <algorithm>
#include <map>

#include "scenario/distribution_reader.h"
#include "scenario/sections/sections.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr Distribution kDefaultSpeed = {Distribution::Kind::kNormal, 1.34, 0.26, 0.56, 2.12};
constexpr Distribution kDefaultRadius = {Distribution::Kind::kConstant, 0.15, 0, 0.15, 0.15};

struct OmittedProfileKeys {
  bool is_speed_omitted = false;
  bool is_radius_omitted = false;
  bool is_share_omitted = false;
};

OmittedProfileKeys read_profile(MappingReader& reader, ProfileSpec& profile) {
  profile.speed = kDefaultSpeed;
  profile.radius = kDefaultRadius;
  OmittedProfileKeys omitted;
  omitted.is_speed_omitted = !reader.read_optional(
      "speed", [&](auto& value) { profile.speed = read_distribution(reader, value, kWalkingSpeedRange); });
  omitted.is_radius_omitted = !reader.read_optional(
      "radius", [&](auto& value) { profile.radius = read_distribution(reader, value, kBodyRadiusRange); });
  omitted.is_share_omitted = !reader.read_optional(
      "uninformed_share", [&](auto& value) { profile.uninformed_share = parse_number(value, kShareRange); });
  return omitted;
}

}  // namespace

ProfileSpec make_default_profile() {
  return {{std::string(kDefaultProfileId)}, kDefaultSpeed, kDefaultRadius};
}

void read_profiles(SectionParser& parser, MappingReader& root) {
  auto& profiles = parser.scenario.profiles;
  std::map<size_t, OmittedProfileKeys> omitted_keys;
  parser.read_section(root, kProfileSection, profiles,
                      [&](SectionParser&, MappingReader& reader, ProfileSpec& profile) {
                        omitted_keys[&profile - profiles.data()] = read_profile(reader, profile);
                      });
  // The file may define the default profile itself, at any index. It supplies the keys that the others omit.
  parser.default_profile =
      std::ranges::find(profiles, kDefaultProfileId, [](auto& profile) { return profile.name.id; }) -
      profiles.begin();
  if (parser.default_profile == profiles.size()) profiles.push_back(make_default_profile());
  const ProfileSpec defaults = profiles[parser.default_profile];
  for (const auto& [index, omitted] : omitted_keys) {
    if (omitted.is_speed_omitted) profiles[index].speed = defaults.speed;
    if (omitted.is_radius_omitted) profiles[index].radius = defaults.radius;
    if (omitted.is_share_omitted) profiles[index].uninformed_share = defaults.uninformed_share;
  }
}

}  // namespace throng
