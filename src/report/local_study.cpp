#include "report/local_study.h"

#include "reference/reference_simulation.h"
#include "report/density_accumulator.h"

namespace throng {
namespace {

/// Separate runs use cores best, but each holds all its agents in memory.
constexpr uint64_t kMaxConcurrentAgentCount = 8'000'000;

std::vector<DensityCell> sample_density(const DensityGrid& grid, const Mesh& mesh,
                                        const ReferenceSimulation& simulation) {
  std::vector<DensityCell> cells;
  for (const ReferenceSimulation::Tile& tile : simulation.get_tiles())
    std::ranges::copy(count_density(grid, mesh, tile.entities), std::back_inserter(cells));
  merge_density_cells(cells);
  return cells;
}

void compute_run(PairedStudy& study, size_t run, size_t thread_count) {
  const Model model(study.get_plan().world, study.make_definition(run));
  ThreadPool pool(thread_count);
  EvacuationReport report(study.get_catalog());
  DensityAccumulator density(study.get_coverage(), study.get_grid());
  ReferenceSimulation simulation(model, pool);
  for (;; simulation.advance_tick()) {
    report.add_summary(simulation.get_summary());
    if (study.get_grid().is_sampled(report.last_tick))
      density.add_sample(report.last_tick,
                         sample_density(study.get_grid(), model.get_world().get_mesh(), simulation));
    study.add_computed_ticks(1);
    if (simulation.is_finished()) break;
  }
  report.is_finished = true;
  study.add_result(run, report, density.build_summary(), [&] { return simulation.collect_entities(); });
}

}  // namespace

void run_study_locally(PairedStudy& study, size_t thread_count) {
  const size_t run_count = study.get_run_count();
  const size_t seed_count = study.get_plan().seed_count;
  const size_t case_count = study.get_plan().cases.size();
  const uint64_t agent_count = std::max<uint64_t>(study.get_catalog().count_agents(), 1);
  ThreadPool pool(
      std::clamp<size_t>(kMaxConcurrentAgentCount / agent_count, 1, std::min(thread_count, run_count)));
  pool.run_loop(run_count, [&](size_t item, size_t) {
    // Variants tend to take longest, so they start first.
    const size_t case_index = case_count - 1 - item / seed_count;
    compute_run(study, item % seed_count * case_count + case_index, thread_count / pool.get_thread_count());
  });
}

}  // namespace throng
