#include "simulation/simulator/promise_checker.h"

#include "base/stream_hasher.h"
#include "protocol/node/store/lifecycle_file.h"
#include "protocol/node/store/manifest_files.h"
#include "storage/density.h"
#include "storage/entity_codec.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"
#include "support/frame_decoding.h"
#include "world/catalog.h"

namespace throng {
namespace {

/// The protocol's largest horizon window.
constexpr Tick kMaxUncommittedTickCount = 1024;
/// 6 s for the default limit of 600 ticks.
constexpr Duration kMaxRollbackTimePerTick = std::chrono::milliseconds(10);

}  // namespace

void PromiseChecker::add_run(RunId run, const ReferenceRun& reference, RunId parent) {
  Run& entry = runs_[run];
  entry.reference = &reference;
  entry.lineage = parent == 0 ? std::vector<RunId>() : runs_.at(parent).lineage;
  entry.lineage.push_back(run);
}

void PromiseChecker::check_synced_frames(const std::string& host, ByteSpan frames, Time time) {
  for (ByteReader reader(frames); !reader.get_remaining().empty();) {
    const Frame frame =
        decode_frame(reader.read_bytes(parse_frame_prefix(reader.get_remaining())->get_frame_size()));
    Run& run = runs_.at(frame.header.run);
    const Tick tick = frame.header.tick;
    for (const auto& [header, payload] : frame.records) {
      if (header.kind == RecordKind::kHistory) check_history_record(run, host, decode_history_batch(payload));
      if (!header.is_state()) continue;
      require_condition(tick < run.watermark_tick_count + kMaxUncommittedTickCount,
                        "P5: {} stored tick {} with only {} ticks committed", host, tick,
                        run.watermark_tick_count);
      sync_times_.try_emplace({frame.header.generation, tick}, time);
      record_hosts_[{frame.header.generation, tick, header.region}][host] |=
          header.kind == RecordKind::kSnapshot;
      if (!run.reference->has_entities() || tick >= run.reference->get_tick_count()) continue;
      const StateSummary expected = run.reference->summarize_cell(tick, header.region);
      require_condition(header.entity_count == expected.entity_count && header.digest == expected.digest,
                        "P5: {} stored a divergent region {:x} at tick {}: {} entities, expected {}", host,
                        header.region, tick, header.entity_count, expected.entity_count);
    }
  }
}

void PromiseChecker::check_history_record(Run& run, const std::string& host, const HistoryBatch& batch) {
  for (const TickSummary& summary : batch.ticks) {
    run.tick_hosts[summary.tick].insert(host);
  }
  for (const CommitMark& mark : batch.commits) {
    require_condition(mark.tick < run.watermark_tick_count, "P1: tick {} is marked before its watermark",
                      mark.tick);
    run.marked_tick_counts[host] = std::max(run.marked_tick_counts[host], mark.tick + 1);
  }
}

void PromiseChecker::check_watermark(RunId run_id, Tick tick_count) {
  Run& run = runs_.at(run_id);
  for (; run.watermark_tick_count < tick_count; ++run.watermark_tick_count) {
    require_condition(run.tick_hosts[run.watermark_tick_count].size() >= 2,
                      "P1: the watermark covers tick {}, whose summary is not durable on two hosts",
                      run.watermark_tick_count);
  }
}

bool PromiseChecker::has_chain(const RecordId& id, const std::string& host) {
  auto& hosts = record_hosts_[id];
  const auto entry = hosts.find(host);
  if (entry == hosts.end()) return false;
  entry->second = entry->second || has_chain({id.generation, id.tick - 1, id.region}, host);
  return entry->second;
}

size_t PromiseChecker::count_copies(const RecordId& id) {
  return std::ranges::count_if(record_hosts_[id],
                               [&](const auto& entry) { return has_chain(id, entry.first); });
}

void PromiseChecker::check_commits(RunId run_id, const History& history, Tick first_tick) {
  Run& run = runs_.at(run_id);
  const Tick tick_count = history.get_committed_tick_count();
  require_condition(tick_count <= run.reference->get_tick_count(),
                    "P3: {} ticks are committed, expected at most {}", tick_count,
                    run.reference->get_tick_count());
  require_condition(!history.is_finished() || tick_count == run.reference->get_tick_count(),
                    "P3: the run finished after {} ticks, expected {}", tick_count,
                    run.reference->get_tick_count());
  const auto is_marked = [&](const auto& entry) { return entry.second >= tick_count; };
  require_condition(tick_count == 0 || std::ranges::any_of(run.marked_tick_counts, is_marked),
                    "P1: {} ticks are committed without a durable mark", tick_count);
  for (Tick tick = first_tick; tick < tick_count; ++tick) {
    const TickSummary summary = history.get_summary(tick);
    const TickSummary& expected = run.reference->get_summary(tick);
    run.generations.try_emplace(tick, summary.generation);
    require_condition(summary.state.agent_count == expected.state.agent_count &&
                          summary.state.id_hash_sum == expected.state.id_hash_sum,
                      "P2: tick {} does not hold each of its {} agents once", tick,
                      expected.state.agent_count);
    require_condition(summary.state == expected.state && summary.tally == expected.tally &&
                          summary.progress == expected.progress &&
                          summary.congestion_table == expected.congestion_table,
                      "P3: tick {} differs from the reference", tick);
    require_condition(run.tick_hosts[tick].size() >= 2,
                      "P1: the summary of tick {} is not durable on two hosts", tick);
    for (const RegionPlacement& region : history.get_layout(tick).regions) {
      require_condition(count_copies({summary.generation, tick, region.key}) >= 2,
                        "P1: region {:x} of committed tick {} is not durable on two hosts", region.key, tick);
    }
  }
  run.committed_tick_count = std::max(run.committed_tick_count, tick_count);
}

void PromiseChecker::check_rollback(RunId run_id, Tick first_tick, Tick tick_count,
                                    Tick max_tick_count) const {
  const Run& run = runs_.at(run_id);
  if (tick_count <= max_tick_count) return;
  Duration time{};
  for (Tick tick = first_tick + 1; tick < first_tick + tick_count; ++tick) {
    const Generation generation = run.generations.at(tick);
    if (generation == run.generations.at(tick - 1))
      time += sync_times_.at({generation, tick}) - sync_times_.at({generation, tick - 1});
  }
  require_condition(time <= max_tick_count * kMaxRollbackTimePerTick,
                    "the rollback is {} ticks that took {} s, expected at most {} ticks or {} s", tick_count,
                    std::chrono::duration<double>(time).count(), max_tick_count,
                    std::chrono::duration<double>(max_tick_count * kMaxRollbackTimePerTick).count());
}

void PromiseChecker::check_reported_tick_count(RunId run, Tick tick_count, Tick earlier_count) {
  require_condition(tick_count >= earlier_count,
                    "P1: a client is told of {} committed ticks, after {} were reported", tick_count,
                    earlier_count);
  runs_.at(run).reported_tick_count = std::max(runs_.at(run).reported_tick_count, tick_count);
}

void PromiseChecker::check_read(const RecordQuery& query, const std::vector<Bytes>& results) const {
  const ReferenceRun& reference = get_reference(query.run);
  const std::vector<Entity> expected = reference.list_entities(query.tick, query.box.value_or(kEverywhere));
  if (query.box) {
    std::vector<Entity> entities;
    for (const Bytes& result : results) {
      ByteReader reader(result);
      decode_snapshot(reader, entities);
    }
    std::ranges::sort(entities, {}, &Entity::id);
    return require_condition(entities == expected,
                             "P4: a read of tick {} returned {} entities that are not its {}", query.tick,
                             entities.size(), expected.size());
  }
  const auto decode_cells = [](const std::vector<Bytes>& payloads) {
    std::vector<DensityCell> cells;
    for (const Bytes& payload : payloads) decode_density(payload, cells);
    merge_density_cells(cells);
    return cells;
  };
  const DensityGrid grid = choose_density_grid(parse_catalog(reference.get_world()->get_catalog_bytes()));
  require_condition(decode_cells(results) ==
                        decode_cells({encode_density(grid, reference.get_world()->get_mesh(), expected)}),
                    "P4: the density of tick {} differs from the reference", query.tick);
}

void PromiseChecker::check_inputs(RunId run, const std::vector<std::pair<std::string, SimulatedDisk*>>& disks,
                                  size_t host_count) const {
  const ReferenceRun& reference = get_reference(run);
  const std::map<std::string, Hash128> hashes = {
      {"world file", reference.get_definition().world_hash},
      {"catalog", compute_file_hash(reference.get_world()->get_catalog_bytes())}};
  std::map<std::string, Hosts> hosts = {{"manifest", {}}, {"world file", {}}, {"catalog", {}}};
  for (const auto& [host, disk] : disks) {
    for (const std::string& node : disk->list_directory("/nodes")) {
      if (read_manifest(*disk, "/nodes/" + node, run)) hosts["manifest"].insert(host);
      for (const auto& [name, hash] : hashes) {
        const std::filesystem::path path = get_cached_world_path(get_input_directory("/nodes/" + node), hash);
        if (disk->has_path(path) && compute_file_hash(disk->read_file(path)) == hash)
          hosts[name].insert(host);
      }
    }
  }
  for (const auto& [name, holders] : hosts) {
    require_condition(holders.size() >= host_count, "P1: the {} of run {} is on {} hosts, expected {}", name,
                      run, holders.size(), host_count);
  }
}

void PromiseChecker::check_disks(RunId run_id,
                                 const std::vector<std::pair<std::string, SimulatedDisk*>>& disks,
                                 size_t host_count) const {
  const Run& run = runs_.at(run_id);
  const uint64_t tag =
      compute_checksum(view_as_bytes(serialize_run_definition(run.reference->get_definition())));
  std::vector<SharedBytes> batches;
  std::map<RecordId, Hosts> hosts;
  for (const auto& [host, disk] : disks) {
    for (const std::string& directory : disk->list_directory("/nodes")) {
      // The second copy must not depend on a leader that knows the fork.
      const bool counts_ancestors =
          host_count < 2 ||
          LifecycleFile(*disk, {"/nodes/" + directory}).get_referenced_forks().contains(run_id);
      for (const RunId id : run.lineage) {
        if (id != run_id && !counts_ancestors) continue;
        const SegmentStore store(*disk, get_segment_directory("/nodes/" + directory, id), id);
        if (id == run_id) {
          for (Bytes& batch : store.read_history_batches(store.list_history_batches(tag), tag))
            batches.push_back(share_bytes(std::move(batch)));
        }
        for (const RecordSpan& span : store.list_spans()) {
          for (Tick tick = span.first_tick; tick <= span.last_tick; ++tick) {
            const auto is_needed = [&](const RecordHeader& header) {
              return header.is_state() && header.region == span.region;
            };
            if (!store.read_frames(span.generation, tick, is_needed).empty())
              hosts[{span.generation, tick, span.region}].insert(host);
          }
        }
      }
    }
  }
  const History history = assemble_history(batches);
  require_condition(history.get_committed_tick_count() >= run.committed_tick_count,
                    "P1: the disks hold {} committed ticks, but {} were reported",
                    history.get_committed_tick_count(), run.committed_tick_count);
  for (Tick tick = 0; tick < run.committed_tick_count; ++tick) {
    if (!history.get_retention().has_state(tick)) continue;
    for (const RegionPlacement& region : history.get_layout(tick).regions) {
      const size_t count = hosts[{history.get_summary(tick).generation, tick, region.key}].size();
      require_condition(count >= host_count, "P1: region {:x} of tick {} is on {} hosts, expected {}",
                        region.key, tick, count, host_count);
    }
  }
}

}  // namespace throng
