#include "world/run_definition.h"

#include "world/json_number.h"

namespace throng {

std::vector<Event> RunDefinition::override_events(const Event& added) {
  const auto is_overridden = [&](const Event& event) {
    return event.closable == added.closable && event.is_close != added.is_close && event.tick >= added.tick;
  };
  std::vector<Event> dropped;
  std::ranges::copy_if(events, std::back_inserter(dropped), is_overridden);
  std::erase_if(events, is_overridden);
  events.insert(std::ranges::upper_bound(events, added.tick, {}, &Event::tick), added);
  return dropped;
}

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
  nlohmann::ordered_json document = {{"world_hash", format_hash(definition.world_hash)},
                                     {"model_version", definition.model_version},
                                     {"seed", definition.seed},
                                     {"last_tick", definition.last_tick},
                                     {"events", events},
                                     {"added_closures", definition.added_closures}};
  // A stored definition without these keys must keep its checksum.
  if (!definition.added_openings.empty()) document["added_openings"] = definition.added_openings;
  if (definition.duration_ticks != 0) document["duration_ticks"] = definition.duration_ticks;
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

std::string serialize_known_definition(const RunDefinition& definition) {
  if (!definition.is_inferred()) return serialize_run_definition(definition);
  auto document = nlohmann::ordered_json::parse(serialize_run_definition(definition));
  for (const char* key : {"model_version", "seed", "events", "added_closures", "added_openings"})
    document[key] = nullptr;
  return document.dump() + "\n";
}

RunDefinition parse_run_definition(std::string_view text) {
  try {
    const auto document = nlohmann::json::parse(text);
    const Hash128 world_hash = parse_hash(document.at("world_hash").get<std::string>());
    if (document.at("model_version").is_null() && document.at("seed").is_null())
      return {.world_hash = world_hash, .last_tick = read_unsigned<Tick>(document, "last_tick")};
    RunDefinition definition{.world_hash = world_hash,
                             .model_version = read_unsigned<uint32_t>(document, "model_version"),
                             .seed = read_unsigned<uint64_t>(document, "seed"),
                             .last_tick = read_unsigned<Tick>(document, "last_tick"),
                             .added_closures = document.at("added_closures"),
                             .added_openings = document.value("added_openings", std::vector<std::string>()),
                             .duration_ticks = document.contains("duration_ticks")
                                                   ? read_unsigned<Tick>(document, "duration_ticks")
                                                   : 0};
    for (const auto& event : document.at("events")) {
      definition.events.push_back({read_unsigned<Tick>(event, "tick"),
                                   read_unsigned<uint32_t>(event, "closable"),
                                   event.at("is_close").get<bool>()});
    }
    return definition;
  } catch (const nlohmann::json::exception& error) {
    throw CorruptDataError("invalid run definition: {}", error.what());
  }
}

}  // namespace throng
