#include "reference/reference_run.h"

#include <chrono>
#include <ctime>

#include "storage/density.h"
#include "storage/entity_codec.h"
#include "storage/segment_store.h"

namespace throng {
namespace {

/// An interrupted run stays readable up to its last flush.
constexpr std::chrono::seconds kFlushInterval{1};
/// A reader of one tick decodes its whole batch.
constexpr Tick kMaxBatchTickCount = 4096;

/// Stores the ticks of a ReferenceSimulation in the format of a cluster's run, with tiles as regions.
class ReferenceWriter {
 public:
  ReferenceWriter(const Model& model, const std::filesystem::path& directory, StoredDetail detail,
                  ThreadPool& pool, const ReferenceFork& fork)
      : run_(generate_run_id()),
        generation_(Generation(fork.ancestors.size() + 1)),
        detail_(detail),
        pool_(pool),
        grid_(choose_density_grid(parse_catalog(model.get_world().get_catalog_bytes()))),
        mesh_(model.get_world().get_mesh()),
        store_(get_system_file_system(), get_segment_directory(get_nodes_directory(directory) / "0", run_),
               run_),
        batch_{generation_} {
    create_run_directory(directory, {run_, model.get_definition(), fork.ancestors, true}, model.get_world(),
                         fork.parent_directory);
  }

  /// The ticks before the fork's first, which commits them.
  void copy_history(const ReferenceFork& fork) {
    const Tick tick_count = fork.start.summary.tick;
    for (Tick first_tick = 0; first_tick < tick_count; first_tick += kMaxBatchTickCount) {
      HistoryBatch part =
          fork.read_history(first_tick, std::min(first_tick + kMaxBatchTickCount, tick_count));
      batch_.ticks = std::move(part.ticks);
      batch_.layouts = std::move(part.layouts);
      append_batch();
    }
  }

  void write_tick(const ReferenceSimulation& simulation) {
    TickSummary summary = simulation.get_summary();
    summary.generation = generation_;
    if (summary.tick == 0 ||
        (detail_ == StoredDetail::kStates && simulation.get_tiling_tick() == summary.tick)) {
      add_layout(simulation);
    }
    if (detail_ == StoredDetail::kStates) {
      const Bytes frame = encode_frame({run_, generation_, epoch_, summary.tick}, encode_records(simulation));
      store_.append_frame(frame);
      summary.stored_bytes = frame.size();
    }
    const auto now = std::chrono::system_clock::now();
    batch_.commits.push_back(
        {summary.tick, std::chrono::floor<std::chrono::microseconds>(now.time_since_epoch()).count()});
    if (simulation.is_finished()) batch_.final_tick = summary.tick;
    batch_.ticks.push_back(std::move(summary));
    if (batch_.final_tick || now - flush_time_ >= kFlushInterval || batch_.ticks.size() == kMaxBatchTickCount)
      flush_history();
  }

 private:
  void add_layout(const ReferenceSimulation& simulation) {
    Layout& layout = batch_.layouts.emplace_back(
        Layout{++epoch_, simulation.get_summary().tick, {}, {{NodeId{0}, "reference"}}});
    if (detail_ != StoredDetail::kStates) return;
    for (size_t tile = 0; tile < simulation.get_tiles().size(); ++tile) {
      layout.regions.push_back({.key = tile, .box = simulation.get_tile_box(tile)});
    }
  }

  std::vector<Record> encode_records(const ReferenceSimulation& simulation) {
    const Tick tick = simulation.get_summary().tick;
    const std::vector<ReferenceSimulation::Tile>& tiles = simulation.get_tiles();
    const bool is_snapshot = simulation.get_tiling_tick() == tick;
    std::vector<Record> records((grid_.is_sampled(tick) ? 2 : 1) * tiles.size());
    const auto encode_tile = [&](size_t index, size_t) {
      const ReferenceSimulation::Tile& tile = tiles[index];
      Record& record = records[index];
      record.header = {index, is_snapshot ? RecordKind::kSnapshot : RecordKind::kDelta,
                       static_cast<uint32_t>(tile.entities.size()), tile.state.digest};
      if (is_snapshot) {
        encode_snapshot(tile.entities, record.payload);
      } else {
        record.payload = tile.delta;
      }
      if (grid_.is_sampled(tick)) {
        records[tiles.size() + index] = {{index, RecordKind::kDensity},
                                         encode_density(grid_, mesh_, tile.entities)};
      }
    };
    pool_.run_loop(tiles.size(), encode_tile);
    return records;
  }

  void append_batch() {
    batch_.counters.cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    store_.append_frame(encode_history_frame(run_, encode_history_batch(batch_)));
    batch_ = {generation_, batch_.sequence + 1};
  }

  void flush_history() {
    store_.sync_frames();
    append_batch();
    store_.sync_frames();
    flush_time_ = std::chrono::system_clock::now();
  }

  uint64_t run_;
  /// Differs from every ancestor's.
  Generation generation_;
  StoredDetail detail_;
  ThreadPool& pool_;
  DensityGrid grid_;
  const Mesh& mesh_;
  SegmentStore store_;
  Epoch epoch_{};
  HistoryBatch batch_;
  std::chrono::system_clock::time_point flush_time_ = std::chrono::system_clock::now();
};

}  // namespace

void write_reference_run(const Model& model, const std::filesystem::path& output_directory,
                         StoredDetail detail, ThreadPool& pool,
                         const std::function<void(const ReferenceSimulation&)>& observe_tick,
                         std::optional<ReferenceFork> fork) {
  const ReferenceFork no_fork;
  ReferenceWriter writer(model, output_directory, detail, pool, fork ? *fork : no_fork);
  if (fork) writer.copy_history(*fork);
  ReferenceSimulation simulation(model, pool, detail == StoredDetail::kStates,
                                 fork ? std::optional(std::move(fork->start)) : std::nullopt);
  while (true) {
    writer.write_tick(simulation);
    observe_tick(simulation);
    if (simulation.is_finished()) break;
    simulation.advance_tick();
  }
  get_system_file_system().replace_file(get_finished_marker_path(output_directory), {});
}

}  // namespace throng
