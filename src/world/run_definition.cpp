#include "world/run_definition.h"

#include <nlohmann/json.hpp>

namespace throng {

bool RunDefinition::has_same_states(const RunDefinition& other, Tick tick) const {
  const auto list_earlier_events = [tick](const RunDefinition& run) {
    return std::span(run.events.begin(), std::ranges::lower_bound(run.events, tick, {}, &Event::tick));
  };
  return world_hash == other.world_hash && seed == other.seed && model_version == other.model_version &&
         std::ranges::equal(list_earlier_events(*this), list_earlier_events(other));
}

std::string serialize_run_definition(const RunDefinition& definition) {
  auto events = nlohmann::ordered_json::array();
  for (const Event& event : definition.events) {
    events.push_back({{"tick", event.tick}, {"closable", event.closable}, {"is_close", event.is_close != 0}});
  }
  const nlohmann::ordered_json document = {{"world_hash", format_hash(definition.world_hash)},
                                           {"model_version", definition.model_version},
                                           {"seed", definition.seed},
                                           {"last_tick", definition.last_tick},
                                           {"events", events},
                                           {"added_closures", definition.added_closures}};
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

RunDefinition parse_run_definition(std::string_view text) {
  try {
    const auto document = nlohmann::json::parse(text);
    RunDefinition definition{.world_hash = parse_hash(document.at("world_hash").get<std::string>()),
                             .model_version = document.at("model_version"),
                             .seed = document.at("seed"),
                             .last_tick = document.at("last_tick"),
                             .added_closures = document.at("added_closures")};
    for (const auto& event : document.at("events")) {
      definition.events.push_back({event.at("tick"), event.at("closable"), event.at("is_close").get<bool>()});
    }
    return definition;
  } catch (const nlohmann::json::exception& error) {
    throw CorruptDataError("invalid run definition: {}", error.what());
  }
}

}  // namespace throng
