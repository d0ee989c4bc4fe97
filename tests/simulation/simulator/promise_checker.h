#pragma once

#include <set>

#include "simulation/simulator/reference_run.h"
#include "simulation/simulator/simulated_disk.h"
#include "storage/frame.h"

namespace throng {

/// Checks the promises P1 to P5 (docs/protocol.md) against the reference, from what the disks have synced and
/// what clients are told. Each method throws Violation.
class PromiseChecker {
 public:
  /// `reference` must outlive the checker. `parent` is zero unless the run is a fork.
  void add_run(RunId run, const ReferenceRun& reference, RunId parent = 0);
  const ReferenceRun& get_reference(RunId run) const { return *runs_.at(run).reference; }
  /// The most ticks that any coordinator has reported as committed.
  Tick get_committed_tick_count(RunId run) const { return runs_.at(run).committed_tick_count; }

  /// P5: `frames`, durable on `host` since `time`, hold the reference's state and are within the horizon.
  void check_synced_frames(const std::string& host, ByteSpan frames, Time time);

  /// P1: a watermark in the metadata store covers only ticks whose summaries are durable on two hosts.
  void check_watermark(RunId run, Tick tick_count);

  /// P1, P2 and P3 for the committed ticks of `history` from `first_tick` on.
  void check_commits(RunId run, const History& history, Tick first_tick);

  /// `tick_count` committed ticks from `first_tick` on, which were recomputed, are at most `max_tick_count`,
  /// or took at most 10 ms for each of that count.
  void check_rollback(RunId run, Tick first_tick, Tick tick_count, Tick max_tick_count) const;

  /// The most ticks of `run` that a status or a view has had so far.
  Tick get_reported_tick_count(RunId run) const { return runs_.at(run).reported_tick_count; }
  /// P1: `tick_count`, which a client is told now, is at least the `earlier_count` that was reported before
  /// its request.
  void check_reported_tick_count(RunId run, Tick tick_count, Tick earlier_count);
  /// After the metadata store has lost acknowledged writes, the counts may fall once.
  void reset_reported_tick_counts() {
    for (auto& [id, run] : runs_) run.reported_tick_count = 0;
  }

  /// P4: `results` are the reference's entities, or densities, at the query's tick.
  void check_read(const RecordQuery& query, const std::vector<Bytes>& results) const;

  /// P1: the manifest, the world file and the catalog of `run` are each on `host_count` of the hosts of
  /// `disks`.
  void check_inputs(RunId run, const std::vector<std::pair<std::string, SimulatedDisk*>>& disks,
                    size_t host_count) const;

  /// P1: a reader of only `disks`, each with its host, finds every tick that was reported as committed, with
  /// decodable records on `host_count` hosts.
  void check_disks(RunId run, const std::vector<std::pair<std::string, SimulatedDisk*>>& disks,
                   size_t host_count) const;

 private:
  using Hosts = std::set<std::string>;

  struct Run {
    const ReferenceRun* reference = nullptr;
    std::vector<RunId> lineage;
    Tick committed_tick_count = 0;
    Tick reported_tick_count = 0;
    /// The most ticks that a stored watermark or a durable mark has covered.
    Tick watermark_tick_count = 0;
    std::map<Tick, Hosts> tick_hosts;
    /// The generation that first committed each tick.
    std::map<Tick, Generation> generations;
    /// The highest commit mark on each host.
    std::map<std::string, Tick> marked_tick_counts;
  };

  void check_history_record(Run& run, const std::string& host, const HistoryBatch& batch);
  /// Whether `host` has synced the record `id` and those since the previous snapshot.
  bool has_chain(const RecordId& id, const std::string& host);
  size_t count_copies(const RecordId& id);

  std::map<RunId, Run> runs_;
  /// When a record of each tick first became durable.
  std::map<std::pair<Generation, Tick>, Time> sync_times_;
  /// The hosts on which each state record has ever been durable, and whether its chain is known to be too.
  std::map<RecordId, std::map<std::string, bool>> record_hosts_;
};

}  // namespace throng
