#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "world/catalog.h"
#include "world/mesh.h"
#include "world/run_definition.h"
#include "world/world_file.h"

namespace throng {

/// A compiled scenario: typed views of an immutable world file. Opening one reads almost none of it.
class World {
 public:
  explicit World(WorldFile file);

  const WorldFile& get_file() const { return file_; }
  const Mesh& get_mesh() const { return mesh_; }

  /// Contains every position that an entity can have.
  Box3 get_bounds() const;

  /// The input of parse_catalog.
  ByteSpan get_catalog_bytes() const;

 private:
  WorldFile file_;
  Mesh mesh_;
};

/// Maps the world file at `path` into memory.
std::shared_ptr<const World> open_world(const std::filesystem::path& path);

/// A world that owns `bytes`.
std::shared_ptr<const World> make_world(Bytes bytes);

/// The definition with the scenario's own seed, duration and events; `model_version` is left for the caller.
RunDefinition make_run_definition(const World& world);

/// Closes the object `id` from `tick` on, and drops its later `open` events.
/// Throws InputError when `id` is not an exit, door, connector or road.
void add_closure(RunDefinition& definition, const World& world, std::string_view id, Tick tick);

}  // namespace throng
