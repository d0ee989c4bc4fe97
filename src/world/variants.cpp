#include "world/variants.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "world/sections.h"
#include "world/world.h"

namespace throng {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Event, tick, closable, is_close)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ContraflowChange, tick, network)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Variant, id, has_patch, events, starts, contraflows)

void add_variant_section(const std::vector<Variant>& variants, WorldFileWriter& writer) {
  if (!variants.empty())
    writer.add_section_bytes(kVariantsSection, view_as_bytes(nlohmann::json(variants).dump()));
}

std::string_view get_variant_text(const WorldFile& file) {
  return file.has_section(kVariantsSection) ? view_as_text(file.get_section_bytes(kVariantsSection)) : "[]";
}

std::vector<Variant> parse_variants(std::string_view text) {
  try {
    return nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    throw CorruptDataError("invalid list of variants: {}", error.what());
  }
}

InputError make_unknown_variant_error(std::string_view id, const std::vector<Variant>& variants) {
  std::vector<std::string_view> known_ids;
  for (const Variant& variant : variants) known_ids.push_back(variant.id);
  constexpr size_t kMaxListedCount = 30;
  if (known_ids.empty()) return InputError("no variant has the ID '{}'; the scenario has no 'variants'", id);
  return InputError("no variant has the ID '{}'; the scenario has {}{}", id,
                    fmt::join(std::span(known_ids).first(std::min(known_ids.size(), kMaxListedCount)), ", "),
                    known_ids.size() > kMaxListedCount ? " and more" : "");
}

const Variant& find_variant(const std::vector<Variant>& variants, std::string_view id) {
  if (const auto found = std::ranges::find(variants, id, &Variant::id); found != variants.end())
    return *found;
  throw make_unknown_variant_error(id, variants);
}

void apply_variant(RunDefinition& definition, const Variant& variant) {
  if (!definition.variant.empty()) {
    throw InputError("the run is of the variant '{}' already; apply '{}' to a run of the baseline",
                     definition.variant, variant.id);
  }
  if (variant.has_patch) {
    throw InputError(
        "the variant '{}' has a 'patch' or 'remove', so it has another world and is no fork; start it from "
        "the scenario with `throng run` or `throng submit`",
        variant.id);
  }
  definition.variant = variant.id;
  for (const auto& [id, event] : variant.events) add_event(definition, id, event);
  for (const auto& [startable, tick] : variant.starts) {
    if (startable >= definition.start_ticks.size())
      throw CorruptDataError("the variant '{}' starts the unknown object {}", variant.id, startable);
    definition.start_ticks[startable] = tick;
  }
  definition.contraflows = variant.contraflows;
}

}  // namespace throng
