#include "query/replay.h"

#include <algorithm>

#include "storage/density.h"
#include "world/catalog.h"

namespace throng {
namespace {

class LocalReplay final : public Replay {
 public:
  LocalReplay(std::shared_ptr<const World> world, const RunDefinition& definition)
      : model_(std::move(world), definition) {}

  ReplayResult compute_tick(ReplayRequest request) override {
    if (request.start) simulation_.emplace(model_, pool_, false, std::move(request.start));
    THRONG_CHECK(simulation_.has_value());
    while (simulation_->get_summary().tick < request.tick) simulation_->advance_tick();
    ReplayResult result{simulation_->get_summary().state};
    if (request.box) {
      result.entities = list_entities(*simulation_, *request.box);
    } else {
      result.density_records = encode_density_records(*simulation_);
    }
    return result;
  }

 private:
  static std::vector<Entity> list_entities(const ReferenceSimulation& simulation, const Box3& box) {
    std::vector<Entity> entities;
    for (const ReferenceSimulation::Tile& tile : simulation.get_tiles()) {
      std::ranges::copy_if(tile.entities, std::back_inserter(entities),
                           [&](const Entity& entity) { return box.contains(entity.position); });
    }
    std::ranges::sort(entities, {}, &Entity::id);
    return entities;
  }

  std::vector<Bytes> encode_density_records(const ReferenceSimulation& simulation) const {
    const World& world = model_.get_world();
    const DensityGrid grid = choose_density_grid(parse_catalog_header(world.get_catalog_bytes()));
    std::vector<Bytes> payloads;
    for (const ReferenceSimulation::Tile& tile : simulation.get_tiles())
      payloads.push_back(encode_density(grid, world.get_mesh(), tile.entities));
    return payloads;
  }

  const Model model_;
  ThreadPool pool_{get_core_count()};
  std::optional<ReferenceSimulation> simulation_;
};

}  // namespace

std::unique_ptr<Replay> make_local_replay(std::shared_ptr<const World> world,
                                          const RunDefinition& definition) {
  return std::make_unique<LocalReplay>(std::move(world), definition);
}

}  // namespace throng
