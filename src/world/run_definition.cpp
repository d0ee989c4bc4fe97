#include "world/run_definition.h"

#include "world/json_number.h"

namespace throng {
namespace {

template <typename Change>
Tick find_first_mismatch_tick(const std::vector<Change>& first, const std::vector<Change>& second) {
  const auto [first_change, second_change] = std::ranges::mismatch(first, second);
  return std::min(first_change == first.end() ? kNoTick : first_change->tick,
                  second_change == second.end() ? kNoTick : second_change->tick);
}

}  // namespace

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

size_t RunDefinition::count_contraflows(Tick tick) const {
  return std::ranges::lower_bound(contraflows, tick, {}, &ContraflowChange::tick) - contraflows.begin();
}

std::optional<Tick> RunDefinition::find_last_event_tick() const {
  std::optional<Tick> last_tick;
  if (!events.empty()) last_tick = events.back().tick;
  for (const Tick tick : start_ticks) last_tick = std::max(last_tick.value_or(0), tick);
  // Only the step after a change finds out who is trapped in the new network.
  if (!contraflows.empty()) last_tick = std::max(last_tick.value_or(0), contraflows.back().tick + 1);
  return last_tick;
}

Tick RunDefinition::find_first_changed_tick(const RunDefinition& other) const {
  if (start_ticks.size() != other.start_ticks.size()) return 0;
  Tick first_tick = std::min(find_first_mismatch_tick(events, other.events),
                             find_first_mismatch_tick(contraflows, other.contraflows));
  for (size_t index = 0; index < start_ticks.size(); ++index) {
    if (start_ticks[index] != other.start_ticks[index])
      first_tick = std::min({first_tick, start_ticks[index], other.start_ticks[index]});
  }
  return first_tick;
}

bool RunDefinition::has_same_states(const RunDefinition& other, Tick tick) const {
  return world_hash == other.world_hash && seed == other.seed && model_version == other.model_version &&
         tick <= find_first_changed_tick(other);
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
  for (const Tick tick : definition.start_ticks) document["starts"].push_back({{"tick", tick}});
  for (const auto& [tick, network] : definition.contraflows)
    document["contraflows"].push_back({{"tick", tick}, {"network", network}});
  if (!definition.variant.empty()) document["variant"] = definition.variant;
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
    for (const auto& start : document.value("starts", nlohmann::json::array()))
      definition.start_ticks.push_back(read_unsigned<Tick>(start, "tick"));
    for (const auto& change : document.value("contraflows", nlohmann::json::array()))
      definition.contraflows.push_back(
          {read_unsigned<Tick>(change, "tick"), read_unsigned<uint32_t>(change, "network")});
    definition.variant = document.value("variant", "");
    return definition;
  } catch (const nlohmann::json::exception& error) {
    throw CorruptDataError("invalid run definition: {}", error.what());
  }
}

}  // namespace throng
