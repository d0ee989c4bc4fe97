#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "scenario/scenario.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;
using Pointer = Json::json_pointer;
using testing::HasSubstr;

/// A valid scenario with an instance of each kind of mapping.
constexpr const char* kScenario = R"json({
  "levels": [{"id": "ground", "walkable": "POLYGON ((0 0, 20 0, 20 20, 0 20))"}],
  "connectors": [{"id": "belt", "kind": "escalator", "from": {"edge": [[1, 1], [1, 2]]}, "to": {"edge": [[5, 1], [5, 2]]}}],
  "crossings": [{"id": "zebra", "at": [20, -9]}],
  "doors": [{"id": "door", "line": [[9, 0], [9, 20]]}],
  "exits": [{"id": "exit", "area": "POLYGON ((19 0, 20 0, 20 2))"}],
  "zones": [{"id": "zone", "area": "POLYGON ((10 0, 12 0, 12 2))"}],
  "profiles": [{"id": "slow", "speed": {"normal": [1, 0.1]}}],
  "groups": [{"id": "group", "area": "POLYGON ((0 5, 5 5, 5 9))", "count": 1, "via": [{"zone": "zone"}]}],
  "sources": [{"id": "source", "area": "POLYGON ((0 5, 5 5, 5 9))", "count": 1}],
  "roads": [{"id": "road", "line": [[0, -9], [50, -9]]}],
  "junctions": [{"id": "signal", "at": [9, -9], "control": "signal", "phases": [{"duration": 9}]}],
  "turn_restrictions": [{"id": "restriction", "from": "road", "to": "road"}],
  "vehicles": [{"id": "cars", "count": 1, "from": [0, -9], "to": [50, -9]}],
  "events": [{"time": 1, "close": "door"}]
})json";

/// Where kScenario has an instance of each of the schema's definitions of a mapping.
const std::map<std::string, std::string> kInstances = {{"level", "/levels/0"},
                                                       {"connector", "/connectors/0"},
                                                       {"connectorEnd", "/connectors/0/from"},
                                                       {"crossing", "/crossings/0"},
                                                       {"door", "/doors/0"},
                                                       {"area", "/zones/0"},
                                                       {"profile", "/profiles/0"},
                                                       {"group", "/groups/0"},
                                                       {"via", "/groups/0/via/0"},
                                                       {"distribution", "/profiles/0/speed"},
                                                       {"source", "/sources/0"},
                                                       {"road", "/roads/0"},
                                                       {"junction", "/junctions/0"},
                                                       {"signalPhase", "/junctions/0/phases/0"},
                                                       {"turnRestriction", "/turn_restrictions/0"},
                                                       {"vehicleFlow", "/vehicles/0"},
                                                       {"event", "/events/0"},
                                                       {"exit", "/exits/0"}};

/// The parser's errors for kScenario with `value` at `pointer`.
std::string get_errors(const Pointer& pointer, const Json& value) {
  Json scenario = Json::parse(kScenario);
  scenario[pointer] = value;
  try {
    parse_scenario(scenario.dump());
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

void expect_same_range(const Json& property, const Pointer& pointer) {
  for (const auto& [bound, step] : {std::pair{"minimum", -1}, {"maximum", 1}}) {
    if (!property.contains(bound)) continue;
    const double limit = property[bound];
    EXPECT_EQ(get_errors(pointer, limit), "") << pointer.to_string();
    EXPECT_NE(get_errors(pointer, limit + step * (property["type"] == "integer" ? 1 : 1e-3)), "")
        << pointer.to_string();
  }
}

void expect_same_mapping(const Json& definition, const Pointer& pointer) {
  std::vector<std::string> keys;
  for (const auto& [key, property] : definition["properties"].items()) {
    keys.push_back(key);
    expect_same_range(property, pointer / key);
    for (const Json& choice : property.value("enum", Json::array())) {
      EXPECT_THAT(get_errors(pointer / key, choice), testing::Not(HasSubstr(key + ": expected")));
    }
  }
  EXPECT_THAT(get_errors(pointer / "_______________", 1),
              testing::EndsWith(fmt::format("valid keys: {}", fmt::join(keys, ", "))));
  for (const std::string key : definition.value("required", Json::array())) {
    EXPECT_THAT(get_errors(pointer / key, nullptr), HasSubstr("'" + key + "' is "));
  }
}

TEST(SchemaTest, HasTheKeysAndRangesOfTheParser) {
  const Json schema = Json::parse(std::ifstream(THRONG_SOURCE_DIRECTORY "/schema/scenario.schema.json"));
  ASSERT_EQ(get_errors(Pointer("/seed"), 1), "");
  expect_same_mapping(schema, Pointer());
  expect_same_range(schema["definitions"]["time"], Pointer("/duration"));
  for (const auto& [name, definition] : schema["definitions"].items()) {
    SCOPED_TRACE(name);
    if (definition.contains("properties")) expect_same_mapping(definition, Pointer(kInstances.at(name)));
  }
}

}  // namespace
}  // namespace throng
