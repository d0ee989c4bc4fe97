#include "world/world.h"

#include <fstream>

#include <algorithm>

#include "base/stream_hasher.h"
#include "world/sections.h"

namespace throng {
namespace {

Population view_population(const WorldFile& file) {
  Population population{
      .cohorts = file.get_section<Cohort>(kCohortsSection),
      .vias = file.get_section<Via>(kViasSection),
      .quantiles = file.get_section<int32_t>(kQuantilesSection),
      .exit_set_offsets = file.get_section<uint32_t>(kExitSetOffsetsSection),
      .exit_set_members = file.get_section<uint32_t>(kExitSetMembersSection),
      .spawn_points = file.get_section<SpawnPoint>(kSpawnPointsSection),
      .origin_rows = file.get_section<OriginRow>(kOriginRowsSection),
  };
  const std::span<const Cohort> cohorts = population.cohorts;
  if (!cohorts.empty()) population.agent_count = cohorts.back().first_id + cohorts.back().count;
  population.first_vehicle_cohort =
      std::ranges::lower_bound(cohorts, Cohort::Kind::kVehicleFlow, {}, &Cohort::kind) - cohorts.begin();
  return population;
}

uint32_t find_closable(const World& world, std::string_view id) {
  std::string_view ids = view_as_text(world.get_file().get_section_bytes(kClosableIdsSection));
  for (uint32_t closable = 0; !ids.empty(); ++closable) {
    const std::string_view candidate = ids.substr(0, ids.find('\0'));
    if (candidate == id) return closable;
    ids.remove_prefix(std::min(ids.size(), candidate.size() + 1));
  }
  return kNoIndex;
}

}  // namespace

World::World(WorldFile file)
    : file_(std::move(file)),
      header_(ByteReader(file_.get_section_bytes(kHeaderSection)).read_value<WorldHeader>()),
      mesh_(view_mesh(file_)),
      population_(view_population(file_)) {}

ByteSpan World::get_catalog_bytes() const {
  return file_.get_section_bytes(kCatalogSection);
}

std::shared_ptr<const World> open_world(const std::filesystem::path& path) {
  const size_t size = std::filesystem::file_size(path);
  if (size == 0) throw CorruptDataError("the world file {} is empty", path.string());
  // A mapping would follow later damage to the file.
  Bytes bytes(size);
  if (!std::ifstream(path, std::ios::binary)
           .read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(size)))
    throw_system_error("cannot read " + path.string());
  return make_world(std::move(bytes));
}

std::shared_ptr<const World> make_world(Bytes bytes) {
  const auto owner = std::make_shared<const Bytes>(std::move(bytes));
  return std::make_shared<World>(WorldFile(*owner, owner));
}

RunDefinition make_run_definition(const World& world) {
  const std::span<const Event> events = world.get_file().get_section<Event>(kEventsSection);
  return {.world_hash = compute_file_hash(world.get_file().get_bytes()),
          .seed = world.get_header().seed,
          .last_tick = world.get_header().duration,
          .events = {events.begin(), events.end()},
          .duration_ticks = world.get_header().duration};
}

void add_event(RunDefinition& definition, std::string_view id, const Event& added) {
  const bool is_close = added.is_close != 0;
  if (added.closable == kNoIndex) {
    throw InputError("cannot {} '{}': the scenario has no exit, door, connector or road with that ID",
                     is_close ? "close" : "open", id);
  }
  const auto format_event = [&](const Event& event) {
    return fmt::format("{}@{}", id, static_cast<double>(event.tick) / kTicksPerSecond);
  };
  for (const Event& dropped : definition.override_events(added))
    std::erase(is_close ? definition.added_openings : definition.added_closures, format_event(dropped));
  (is_close ? definition.added_closures : definition.added_openings).push_back(format_event(added));
}

void add_closure(RunDefinition& definition, const World& world, std::string_view id, Tick tick) {
  add_event(definition, id, {tick, find_closable(world, id), 1});
}

void add_opening(RunDefinition& definition, const World& world, std::string_view id, Tick tick) {
  add_event(definition, id, {tick, find_closable(world, id), 0});
}

}  // namespace throng
