#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "world/run_definition.h"
#include "world/world_file.h"

namespace throng {

/// An entry of the scenario's `variants`, as the world file stores it.
struct Variant {
  std::string id;
  /// It has another world, and this one holds none of its events.
  bool has_patch = false;
  /// Its closures and openings, each with the ID of its closable; sorted by tick.
  std::vector<std::pair<std::string, Event>> events;
  /// Each startable that it moves, and its tick.
  std::vector<std::pair<uint32_t, Tick>> starts;
  /// With those of the scenario's own events.
  std::vector<ContraflowChange> contraflows;
};

void add_variant_section(const std::vector<Variant>& variants, WorldFileWriter& writer);

/// The JSON list of the variants of `file`, in file order.
std::string_view get_variant_text(const WorldFile& file);

/// Reads such a list. Throws CorruptDataError.
std::vector<Variant> parse_variants(std::string_view text);

/// The error for a variant `id` that is none of `variants`.
InputError make_unknown_variant_error(std::string_view id, const std::vector<Variant>& variants);

/// Throws InputError if none of `variants` has `id`.
const Variant& find_variant(const std::vector<Variant>& variants, std::string_view id);

/// Adds the events of `variant` to `definition`, which is of its world. Throws InputError if it has a patch,
/// or if `definition` is of a variant already.
void apply_variant(RunDefinition& definition, const Variant& variant);

}  // namespace throng
