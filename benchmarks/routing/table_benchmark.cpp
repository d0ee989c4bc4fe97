// Times what one congestion table costs a cluster, on one thread: building it, loading it, and the searches
// and cost slices of each destination. It continues RUN, a directory or a URL, from FIRST_TICK.
// Usage: table_benchmark RUN FIRST_TICK TABLES NODES

#include "model/core/congestion_table.h"
#include "model/pedestrian/table_fields.h"
#include "query/tick_replayer.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

constexpr size_t kSimulationThreadCount = 6;

double measure_cpu_ms(const auto& function) {
  const auto start = get_thread_cpu_time(::pthread_self());
  function();
  return std::chrono::duration<double, std::milli>(get_thread_cpu_time(::pthread_self()) - start).count();
}

/// The patches that a node reads if it owns the `index`-th of `node_count` equal ranges of all patches.
PatchList list_share_patches(const PatchIndex& patch_index, size_t index, size_t node_count) {
  const size_t patch_count = patch_index.get_graph().patches.size();
  std::vector<Box2> boxes;
  for (size_t patch = index * patch_count / node_count; patch < (index + 1) * patch_count / node_count;
       ++patch)
    boxes.push_back(patch_index.get_bounds(patch));
  return patch_index.list_read_patches(boxes, 30'000);
}

/// The sums of the step from the current tick of `simulation`, encoded by tile.
std::vector<Bytes> sample_tiles(ReferenceSimulation& simulation) {
  std::vector<Bytes> shares;
  StepWorkspace workspace;
  StepOutput output;
  for (const ReferenceSimulation::Tile& tile : simulation.get_tiles()) {
    simulation.get_model().step_entities(simulation.get_summary().tick, *simulation.load_table(),
                                         tile.entities, tile.halo, workspace, output);
    shares.push_back(output.congestion_sums.encode_sums());
  }
  return shares;
}

/// Two models stand for the node that solves every destination, and for one that requests slices.
class TableMeter {
 public:
  TableMeter(const std::shared_ptr<const World>& world, const RunDefinition& definition, size_t node_count)
      : solver_(world, definition), requester_(world, definition) {
    const Router& router = *solver_.get_initial_table()->router;
    router.share_searches();
    requester_.get_initial_table()->router->share_searches();
    const PatchIndex& patch_index = router.get_field_context().patch_index;
    share_ = list_share_patches(patch_index, node_count / 2, node_count);
    const RouteGraph& graph = patch_index.get_graph();
    fmt::print("{} patches, {} in a share; {} anchors, {} passages, {} destinations\n", graph.patches.size(),
               share_.size(), graph.anchors.size(), graph.passages.size(), router.get_destinations().size());
  }

  void measure_table(uint32_t index, std::span<const Bytes> shares, ByteSpan previous_bytes) {
    Bytes bytes;
    size_t share_size = 0;
    const double build_ms = measure_cpu_ms([&] {
      KeyedSums sums;
      for (const Bytes& share : shares) {
        sums.add_encoded_sums(share);
        share_size += share.size();
      }
      bytes = solver_.encode_congestion_table(index, std::move(sums), previous_bytes);
    });
    const auto load_table = [&](const Model& model, CongestionTablePointer& table) {
      table = model.load_congestion_table(get_table_first_tick(index), bytes, table.get(), pool_);
    };
    load_table(solver_, solver_table_);
    const double load_ms = measure_cpu_ms([&] { load_table(requester_, requester_table_); });
    fmt::print("table {}: {} bytes from {} of sums; built in {:.1f} ms, loaded in {:.1f} ms\n", index,
               bytes.size(), share_size, build_ms, load_ms);
    const std::vector<TableField> requested_fields = list_table_fields(*requester_table_);
    for (auto requested = requested_fields.begin();
         const TableField& field : list_table_fields(*solver_table_))
      measure_field(field, *requested++->costs);
  }

 private:
  void measure_field(const TableField& field, const CostField& requested_costs) {
    const std::atomic<uint64_t>& search_count = solver_table_->router->get_field_context().search_count;
    const uint64_t earlier_count = search_count;
    const double search_ms = measure_cpu_ms([&] { field.costs->solve_area(); });
    if (search_count == earlier_count) return;
    Bytes slice;
    const auto encode_slice = [&] {
      slice = field.costs->encode_slice(share_, share_, field.costs->get_area().is_unbounded);
    };
    const double first_ms = measure_cpu_ms(encode_slice);
    const double encode_ms = measure_cpu_ms(encode_slice);
    const double decode_ms = measure_cpu_ms([&] { requested_costs.add_encoded_slice(slice); });
    fmt::print(
        "  destination {}: search {:.1f} ms; slice of {} bytes: first {:.1f}, then {:.2f}, decoded {:.2f} "
        "ms\n",
        field.destination, search_ms, slice.size(), first_ms, encode_ms, decode_ms);
  }

  const Model solver_;
  const Model requester_;
  ThreadPool pool_{1};
  PatchList share_;
  CongestionTablePointer solver_table_;
  CongestionTablePointer requester_table_;
};

void run_benchmark(const std::string& run, Tick first_tick, uint32_t table_count, size_t node_count) {
  ThreadPool pool(kSimulationThreadCount);
  const std::unique_ptr<RunReader> reader = open_run(run);
  const RunDefinition& definition = reader->get_definition();
  const auto world = open_run_world(run, definition);
  std::optional<Model> model;
  fmt::print("model: {:.0f} ms\n", measure_cpu_ms([&] { model.emplace(world, definition); }));
  ReferenceSimulation::Start start = read_simulation_start(*reader, first_tick);
  Bytes previous_bytes = start.tables.empty() ? Bytes() : start.tables.rbegin()->second;
  ReferenceSimulation simulation(*model, pool, false, std::move(start));
  TableMeter meter(world, definition, node_count);
  while (table_count > 0 && !simulation.is_finished()) {
    const Tick tick = simulation.get_summary().tick;
    if (is_congestion_sample_due(tick)) {
      meter.measure_table(count_stored_tables(tick), sample_tiles(simulation), previous_bytes);
      --table_count;
    }
    simulation.advance_tick();
    if (is_congestion_sample_due(tick)) previous_bytes = simulation.get_summary().congestion_table;
  }
}

}  // namespace
}  // namespace throng

int main(int argc, char** argv) {
  try {
    if (argc != 5) throw throng::InputError("usage: table_benchmark RUN FIRST_TICK TABLES NODES");
    throng::run_benchmark(argv[1], std::stoul(argv[2]), std::stoul(argv[3]), std::stoul(argv[4]));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
