#include "model/model.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "entity/simd_target.h"
#include "model/births/birth_subsystem.h"
#include "model/core/step_call.h"
#include "model/doors/door_subsystem.h"
#include "model/exits/exit_capacity.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/stall/stall_rule.h"
#include "model/vehicle/vehicle_subsystem.h"

namespace throng {
namespace {

std::unique_ptr<const RunRules> make_run_rules(std::shared_ptr<const World> world, RunDefinition definition) {
  auto rules = std::make_unique<RunRules>(std::move(world), std::move(definition));
  rules->add_subsystem<PedestrianSubsystem>();
  rules->add_subsystem<VehicleSubsystem>();
  rules->add_subsystem<ExitCapacities>();
  rules->add_subsystem<DoorSubsystem>();
  rules->add_subsystem<BirthSubsystem>();
  return rules;
}

uint64_t allocate_model_id() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

bool is_event_due(const RunDefinition& definition, Tick tick) {
  return !definition.events.empty() && definition.events.back().tick >= tick;
}

}  // namespace

Model::Model(std::shared_ptr<const World> world, RunDefinition definition)
    : id_(allocate_model_id()),
      rules_(make_run_rules(std::move(world), std::move(definition))),
      stall_rule_(std::make_unique<const StallRule>(*rules_)) {
  apply_simd_environment();
  ThreadPool pool(1);
  CongestionTable table = load_table_sections(*rules_, 0, {}, nullptr, pool);
  table.sections.get(PedestrianSubsystem::kId) = std::make_shared<const PedestrianSubsystem::Table>(
      rules_->router->predict_initial_table([&] { return create_initial_entities(kEverywhere); }));
  initial_table_ = std::make_shared<const CongestionTable>(std::move(table));
}

Model::~Model() = default;

const World& Model::get_world() const {
  return *rules_->world;
}

const RunDefinition& Model::get_definition() const {
  return rules_->definition;
}

Reach Model::get_reach() const {
  Reach reach = {.wide_range_mm = kInteractionRangeMm, .wide_pedestrian_range_mm = kInteractionRangeMm};
  for (const auto& subsystem : rules_->subsystems) reach.add_reach(subsystem->get_reach());
  return reach;
}

bool Model::is_near_lanes(const Box3& box) const {
  return std::ranges::any_of(rules_->subsystems,
                             [&](const auto& subsystem) { return subsystem->has_wide_reads(box); });
}

std::vector<Entity> Model::create_initial_entities(const Box3& box) const {
  std::vector<Entity> entities;
  for (const auto& subsystem : rules_->subsystems) subsystem->create_entities(box, entities);
  return entities;
}

void Model::step_entities(Tick tick, const CongestionTable& table, std::span<const Entity> owned,
                          std::span<const Entity> halo, StepWorkspace& workspace, StepOutput& output) const {
  output.next.assign(owned.begin(), owned.end());
  output.removed_indices.clear();
  output.births.clear();
  output.vehicle_positions.clear();
  output.tally = {};
  output.congestion_sums.clear();
  output.candidate_count = 0;
  output.counts = {};

  workspace.begin_step(id_);
  const StepCall call = {*rules_, tick, table, owned, halo, workspace, output};
  for (const auto& subsystem : rules_->subsystems) subsystem->prepare_step(call);
  for (const auto& subsystem : rules_->subsystems) subsystem->step_entities(call);
  workspace.finish_step();

  std::ranges::sort(output.removed_indices);
  output.congestion_sums.combine_terms();
  for (const Entity& birth : output.births) {
    ++output.tally.birth_count;
    output.tally.id_hash_change += hash_entity_id(birth.id);
    call.tally_remaining_entity(birth);
  }
  if (is_progress_sampled(tick + 1)) sample_progress(rules_->world->get_mesh(), tick, output);
}

Bytes Model::encode_congestion_table(uint32_t index, KeyedSums sums, ByteSpan previous_bytes) const {
  return encode_table_sections(*rules_, index, std::move(sums), previous_bytes);
}

CongestionTablePointer Model::load_congestion_table(Tick first_tick, ByteSpan bytes,
                                                    const CongestionTable* recent_table,
                                                    ThreadPool& pool) const {
  return std::make_shared<const CongestionTable>(
      load_table_sections(*rules_, first_tick, bytes, recent_table, pool));
}

bool Model::is_finished(Tick tick, const StepTally& tally,
                        const std::optional<ProgressMark>& progress) const {
  const RunDefinition& definition = rules_->definition;
  return tick >= definition.last_tick || (progress && stall_rule_->is_stalled(tick, *progress)) ||
         (tally.active_count == 0 &&
          (tally.trapped_count + tally.trapped_spawn_point_count == 0 || !is_event_due(definition, tick)));
}

}  // namespace throng
