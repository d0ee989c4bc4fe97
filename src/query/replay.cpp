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
    THRONG_CHECK(simulation_.has_value() || request.tick == 0);
    if (!simulation_) return {summarize_initial_state()};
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
  /// Creates the entities strip by strip, which bounds the memory.
  StateSummary summarize_initial_state() const {
    constexpr int64_t kAgentsPerStrip = 500'000;
    const Catalog header = parse_catalog_header(model_.get_world().get_catalog_bytes());
    const int64_t strip_count = std::min<uint64_t>(header.count_agents() / kAgentsPerStrip + 1, 256);
    const int64_t width_mm = int64_t{header.bounds.max.x} - header.bounds.min.x;
    StateSummary state;
    Box3 strip = kEverywhere;
    for (int64_t index = 1; index <= strip_count; ++index, strip.min.x = strip.max.x) {
      strip.max.x = index == strip_count
                        ? kEverywhere.max.x
                        : static_cast<int32_t>(header.bounds.min.x + width_mm * index / strip_count);
      state += summarize_entities(model_.create_initial_entities(strip));
    }
    return state;
  }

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
