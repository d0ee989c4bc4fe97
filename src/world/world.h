#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "world/catalog.h"
#include "world/closures.h"
#include "world/mesh.h"
#include "world/population.h"
#include "world/run_definition.h"
#include "world/world_file.h"

namespace throng {

struct WorldHeader {
  /// The scenario's own seed and duration.
  uint64_t seed = 0;
  Tick duration = 0;
  Box3 bounds;
  ClosableLayout closables;
  uint32_t level_count = 0;
  uint32_t zone_count = 0;
  /// Over all pedestrian cohorts with agents; zero when there is none.
  uint32_t min_radius_mm = 0;
  uint32_t max_radius_mm = 0;
  uint32_t max_speed_mm_per_s = 0;
};

/// A compiled scenario: typed views of an immutable world file. Opening one reads almost none of it.
class World {
 public:
  explicit World(WorldFile file);

  const WorldFile& get_file() const { return file_; }
  const Mesh& get_mesh() const { return mesh_; }
  const Population& get_population() const { return population_; }
  const WorldHeader& get_header() const { return header_; }
  const ClosableLayout& get_closables() const { return header_.closables; }

  /// Contains every position that an entity can have.
  Box3 get_bounds() const { return header_.bounds; }

  /// The input of parse_catalog.
  ByteSpan get_catalog_bytes() const;

 private:
  WorldFile file_;
  WorldHeader header_;
  Mesh mesh_;
  Population population_;
};

/// Maps the world file at `path` into memory.
std::shared_ptr<const World> open_world(const std::filesystem::path& path);

/// A world that owns `bytes`.
std::shared_ptr<const World> make_world(Bytes bytes);

/// The definition with the scenario's own seed, duration and events; `model_version` is left for the caller.
RunDefinition make_run_definition(const World& world);

/// Adds an event of the object `id`, and drops its later opposite ones. Throws InputError if the closable is
/// kNoIndex.
void add_event(RunDefinition& definition, std::string_view id, const Event& added);

/// Closes the object `id` from `tick` on, and drops its later `open` events.
/// Throws InputError when `id` is not an exit, door, connector or road.
void add_closure(RunDefinition& definition, const World& world, std::string_view id, Tick tick);

/// The reverse of add_closure: opens the object, and drops its later `close` events.
void add_opening(RunDefinition& definition, const World& world, std::string_view id, Tick tick);

}  // namespace throng
