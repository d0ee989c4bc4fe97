#pragma once

#include <nlohmann/json.hpp>

#include "protocol/coordinator.h"
#include "query/run_reader.h"

// The JSON forms of the HTTP API (docs/http-api.md), as conversions for nlohmann::json.

namespace throng {

/// Inverse of format_run_id. Throws InputError.
RunId parse_run_id(const std::string& text);

NLOHMANN_JSON_SERIALIZE_ENUM(RunState, {{RunState::kQueued, "queued"},
                                        {RunState::kRunning, "running"},
                                        {RunState::kFinished, "finished"},
                                        {RunState::kCancelled, "cancelled"},
                                        {RunState::kFailed, "failed"}})
NLOHMANN_JSON_SERIALIZE_ENUM(NodeState, {{NodeState::kLive, "live"},
                                         {NodeState::kUnreachable, "unreachable"},
                                         {NodeState::kQuarantined, "quarantined"},
                                         {NodeState::kDiskFull, "disk_full"},
                                         {NodeState::kDraining, "draining"},
                                         {NodeState::kDrained, "drained"}})

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CommitMark, tick, unix_time_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunCounters, cpu_seconds, recovery_count, split_count, merge_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LoadBalance, p95_load, max_load, ghost_heavy_node_count,
                                                ghost_heavy_ticks, idle_node_count, mean_peer_count,
                                                max_peer_count, round_ticks, useful_node_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunProgress, committed_tick_count, is_finished, counters,
                                                max_region_depth, retention_interval_ticks,
                                                retained_tick_count, thinned_tick_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunOptions, ticks_per_second, split_threshold,
                                                merge_threshold, initial_node_count, changes_epoch_every_tick,
                                                retained_tick_count, has_run_directory, min_node_count,
                                                round_ticks, priority, is_uploaded)

void to_json(nlohmann::json& output, const NodeStatus& status);
void from_json(const nlohmann::json& input, NodeStatus& status);
void to_json(nlohmann::json& output, const RunStatus& status);
void from_json(const nlohmann::json& input, RunStatus& status);

void to_json(nlohmann::json& output, const ClusterStatus& status);
void from_json(const nlohmann::json& input, ClusterStatus& status);

void to_json(nlohmann::json& output, const RunRequest& request);
void from_json(const nlohmann::json& input, RunRequest& request);

void to_json(nlohmann::json& output, const Catalog& catalog);
void to_json(nlohmann::json& output, const TickSummary& summary);
void to_json(nlohmann::json& output, const Layout& layout);

}  // namespace throng
