#!/usr/bin/env python3
"""Plants bugs, one per executable, and checks that the simulator catches each.

It compiles only the changed file, and links it before the libraries of an existing Ninja build.
"""

import argparse
import os
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SEEDS_PER_TRIAL = 20
TRIAL_TIMEOUT_S = 900

# For each bug: the file under src/, then pairs of the original code and its replacement.
BUGS: dict[str, tuple[str, list[tuple[str, str]]]] = {
    "commit_on_one_copy": (
        "protocol/node/execution/tick_replicator.cpp",
        [
            ("awaited_nodes.insert({context_.node, replica});", "awaited_nodes.insert(context_.node);"),
            ("acknowledge_write(group, node, reply.response.error());", ""),
        ],
    ),
    "any_node_acknowledges_a_copy": (
        "protocol/common/messenger.cpp",
        [("!accept_receiver(envelope) ||", "")],
    ),
    "history_on_one_host": (
        "protocol/coordinator/archive/history_log.cpp",
        [("are_copies_separated(copies)", "!copies.empty()")],
    ),
    "skipped_fsync": ("protocol/node/store/frame_writer.cpp", [("store->sync_frames();", ";")]),
    "both_copies_on_one_host": (
        "protocol/coordinator/execution/generation_start.cpp",
        [
            (
                "is_planning_ = true; wait_",
                "for (PlannerNode& node : nodes) node.host = std::to_string(node.id);"
                "is_planning_ = true; wait_",
            ),
            ("participants_.has_placement_nodes(*plan.map) &&", ""),
        ],
    ),
    "stale_congestion_table": (
        "protocol/node/execution/table_cache.cpp",
        [("(table == nullptr) return nullptr;", "(table == nullptr) return recent_table_;")],
    ),
    "recovery_without_congestion_tables": (
        "protocol/coordinator/execution/generation_controller.cpp",
        [("share_bytes(std::move(bytes)));", "share_bytes({}));")],
    ),
    "congestion_sums_of_one_node": (
        "protocol/coordinator/execution/table_builder.cpp",
        [("shares.expected_count = share_count;", "shares.expected_count = 1;")],
    ),
    "early_table_outlives_its_generation": (
        "protocol/node/node.cpp",
        [("tables_->keep_tables(", "if (false) tables_->keep_tables(")],
    ),
    "commit_ignores_checkpoints": (
        "protocol/coordinator/execution/checkpointer.cpp",
        [("get_checkpoint_age() <= get_max_rollback_time(max_count)", "true")],
    ),
    "node_released_with_its_regions": (
        "protocol/coordinator/execution/participant_set.cpp",
        [("|| participant.needed_tick_count > uncommitted_tick", "")],
    ),
    "dropped_migrant": (
        "shard/entity_exchange.cpp",
        [
            (
                "movers.push_back(input.entities[index]);",
                "if (input.entities[index].id % 8 != 3) movers.push_back(input.entities[index]);",
            )
        ],
    ),
    "duplicate_with_drop": (
        "shard/entity_exchange.cpp",
        [
            (
                "movers.push_back(input.entities[index]);",
                "movers.push_back(movers.empty() ? input.entities[index] : movers[0]);",
            )
        ],
    ),
    "stale_generation_accepted": (
        "protocol/node/execution/stepper.cpp",
        [("if (header.generation() != generation_) return;", "")],
    ),
    "narrow_ghost_band": (
        "partition/read_boxes.cpp",
        [("stepped.pedestrian_box.get_grown(kInteractionRangeMm)", "stepped.pedestrian_box.get_grown(1000)")],
    ),
    "halo_without_movement": (
        "partition/read_boxes.cpp",
        [("(kInteractionRangeMm + reach.max_displacement_mm);", "kInteractionRangeMm;")],
    ),
    "halo_shrinks_early": (
        "shard/tick_computation.cpp",
        [
            (
                "step_boxes[halo_step_count - 1];",
                "step_boxes[halo_step_count - std::min(halo_step_count, 2U)];",
            )
        ],
    ),
    "tallied_halo_step": (
        "shard/tick_computation.cpp",
        [
            (
                "remove_entities(output.next,",
                "source_results_[0].tally += output.tally; remove_entities(output.next,",
            )
        ],
    ),
    "stream_ends_within_a_round": (
        "shard/tick_computation.cpp",
        [("continue_streams(peers.senders, starts_map,", "continue_streams(peers.senders, true,")],
    ),
    "missing_peer": (
        "partition/peers.cpp",
        [
            (
                "return entry->second.intersects(",
                "return source.bounds.get_grown(1000).intersects(target.bounds) && entry->second.intersects(",
            )
        ],
    ),
    "mixed_tick_read": (
        "protocol/node/store/record_stores.cpp",
        [
            (
                "decode_chain(chains[index]);",
                "decode_chain(std::span(chains[index]).first((chains[index].size() + 1) / 2));",
            )
        ],
    ),
    "mark_before_watermark": (
        "protocol/coordinator/archive/committer.cpp",
        [
            (
                "store_entry([this, tick_count,",
                "next_batch_.commits.push_back({tick_count - 1}); request_batch();"
                "store_entry([this, tick_count,",
            )
        ],
    ),
    "horizon_ignores_commits": (
        "protocol/coordinator/execution/generation_controller.cpp",
        [("std::min({base + window - 1, last_tick_,", "std::min({last_tick_,")],
    ),
    "count_reported_before_it_is_stored": (
        "protocol/coordinator/archive/committer.cpp",
        [("history_->limit_committed_ticks(marked_count);", "history_->limit_committed_ticks(kNoTick);")],
    ),
    "deposed_leader_reports_its_count": (
        "protocol/coordinator/cluster/leadership.cpp",
        [("if (has_lease()) return callback();", "return callback();")],
    ),
    "scrub_ignores_damage": (
        "protocol/node/store/record_scrubber.cpp",
        [("if (missing_records.empty()) return 0;", "return 0;")],
    ),
    "repair_to_the_same_host": (
        "protocol/coordinator/archive/record_audit.cpp",
        [
            ("if (sites.hosts.size() < 2) {", "if (holders.size() < 2) {"),
            ("if (sites.domains.size() < 2 &&", "if (false &&"),
            ("= sites.domains.contains(node.domain);", "= false;"),
            ("if (sites.hosts.contains(node.host) ||", "if ("),
        ],
    ),
    "replica_in_the_same_zone": (
        "partition/planner.cpp",
        [("assign_replicas(node_table.get_domains(),", "assign_replicas(node_table.get_hosts(),")],
    ),
    "removal_hides_damage": (
        "protocol/node/store/surplus_remover.cpp",
        [("if (!has_removed_records) return false;", "return false;")],
    ),
    "needed_copy_is_surplus": (
        "protocol/coordinator/archive/record_audit.cpp",
        [("if (sites.are_separated()) add_surplus_copy", "add_surplus_copy")],
    ),
    "submission_confirmed_before_its_copies": (
        "protocol/coordinator/term/run_submission.cpp",
        [
            (
                "if (is_listed() && is_replicated()) { deadline =",
                "return finish_submission(nullptr); { deadline =",
            )
        ],
    ),
    "deletion_removes_a_shared_world": (
        "protocol/node/store/manifest_files.cpp",
        [("if (named_hashes.contains(", "if (false && named_hashes.contains(")],
    ),
    "deletion_removes_shared_records": (
        "protocol/node/store/record_removal.cpp",
        [("shared_ranges.contains(run) ? kNone : kAll", "kAll")],
    ),
    "thinning_ignores_forks": (
        "protocol/node/store/record_removal.cpp",
        [(", std::move(shared_ranges[run])}", "}")],
    ),
    "reference_is_not_durable": (
        "protocol/node/store/lifecycle_file.cpp",
        [
            (
                "file_system_.replace_file(path_, encode_message_file(stored));",
                "auto copy = stored;"
                "for (auto& entry : *copy.mutable_lifecycles()) entry.second.clear_ancestors();"
                "file_system_.replace_file(path_, encode_message_file(copy));",
            )
        ],
    ),
    "copy_without_reference_counts": (
        "protocol/coordinator/archive/repairer.cpp",
        [("lacks_reference = shared_ticks_.needs_references", "lacks_reference = false")],
    ),
    "audit_forgets_settled_copies": (
        "protocol/coordinator/archive/record_catalog.cpp",
        [("if (!is_superseded) copies_.push_back(copy);", "")],
    ),
    "audit_trusts_silent_nodes": (
        "protocol/coordinator/archive/repairer.cpp",
        [("!= scan.incarnations && first_tick > 0", "!= scan.incarnations && false")],
    ),
    "fork_confirmed_before_its_references": (
        "protocol/coordinator/term/run_submission.cpp",
        [("queue.get_sweeper().is_spread(request.run)", "true")],
    ),
    "earlier_release_counts_as_collected": (
        "protocol/node/store/record_removal.cpp",
        [("!lifecycle.are_forks_referenced()", "false")],
    ),
    "removed_files_stay_listed": (
        "protocol/node/store/record_stores.cpp",
        [("if (std::ranges::all_of(stores, &SegmentStore::has_all_segments)) continue;", "continue;")],
    ),
    "unsynced_records_are_listed": (
        "protocol/node/store/record_stores.cpp",
        [("file_system_.sync_file(directory / name);", "")],
    ),
    "cached_frames_count_as_copies": (
        "protocol/node/store/record_stores.cpp",
        [("file_system_.evict_cached_pages(directory / name);", "")],
    ),
    "checkpoint_without_a_third_host": (
        "protocol/coordinator/execution/checkpointer.cpp",
        [
            (
                "chooser.choose_targets(holders, environment_.generate_random(), pending_targets_[holders])",
                "{}",
            )
        ],
    ),
    "slow_link_is_tolerated": (
        "protocol/coordinator/execution/slow_node.cpp",
        [("kRoundTripOutlierRatio = 3;", "kRoundTripOutlierRatio = 3000;")],
    ),
    "slow_disk_is_tolerated": (
        "protocol/coordinator/execution/slow_node.cpp",
        [('if (slow_disk) return SlowNode{slow_disk->make_quarantine("writes")};', "")],
    ),
    "slow_cluster_evicts_a_node": (
        "protocol/coordinator/execution/slow_node.cpp",
        [("std::max(min_delay, min_ratio * median)", "min_delay")],
    ),
    "slow_node_returns_unprobed": (
        "protocol/coordinator/cluster/membership.cpp",
        [("now + kMaxSlownessDuration, quarantine.peer", "now, quarantine.peer")],
    ),
    "moved_snapshot_is_dropped": (
        "shard/tick_computation.cpp",
        [
            (
                "parts[index] = route_foreign_entities(sender, entities);",
                "parts[index] = route_foreign_entities(sender, {});",
            )
        ],
    ),
    "relayed_table_has_the_wrong_index": (
        "protocol/node/node.cpp",
        [
            (
                "relay_table(messenger_, delivery,",
                "auto relayed = delivery; relayed.set_index(delivery.index() + 1);"
                "relay_table(messenger_, relayed,",
            )
        ],
    ),
    "refill_with_a_narrow_halo": (
        "protocol/node/store/region_replay.cpp",
        [
            ("narrow_halo_box = wide_box.get_grown(kInteractionRangeMm);", "narrow_halo_box = narrow_box;"),
        ],
    ),
}

# Bugs that only seeds with a crowd reach.
CROWD_BUGS = {
    "stale_congestion_table",
    "recovery_without_congestion_tables",
    "moved_snapshot_is_dropped",
    "relayed_table_has_the_wrong_index",
}
# Bugs that break no promise or that seeds rarely reach, each with the tests that must catch it.
TEST_FILTERS = {
    "removal_hides_damage": "SurplusCopiesTest.*",
    "needed_copy_is_surplus": "SurplusCopiesTest.*",
    "replica_in_the_same_zone": "ZoneTest.*",
    "cached_frames_count_as_copies": "DiskFaultTest.FramesWhoseSyncFailed*",
    "early_table_outlives_its_generation": "CommitPathTest.AWrongTable*",
    "horizon_ignores_commits": "CommitPathTest.NodesHalt*",
    "commit_ignores_checkpoints": "CommitPathTest.CommitsWait*",
    "slow_link_is_tolerated": "SlowNodeTest.*",
    "slow_disk_is_tolerated": "SlowNodeTest.*",
    "slow_cluster_evicts_a_node": "SlowNodeTest.*",
    "slow_node_returns_unprobed": "SlowNodeTest.*",
    "copy_without_reference_counts": "ForkReferencesTest.*",
    "audit_forgets_settled_copies": "WideCheckpointTest.*Settled*",
    "audit_trusts_silent_nodes": "WideCheckpointTest.*LastAudit*",
    "fork_confirmed_before_its_references": "ForkReferencesTest.*",
    "earlier_release_counts_as_collected": "CollectionTest.*",
}


def plant_bug(source: str, replacements: list[tuple[str, str]]) -> str:
    """Replaces each original, which must occur once, whatever its line breaks."""
    for original, replacement in replacements:
        pattern = r"\s+".join(re.escape(token) for token in original.split())
        source, count = re.subn(pattern, replacement, source)
        if count != 1:
            raise SystemExit(f"expected one occurrence of {original!r}, found {count}")
    return source


def get_target(bug: str) -> str:
    return "simulation_test" if bug in TEST_FILTERS else "simulate"


def find_command(commands: list[str], suffix: str) -> list[str]:
    """The words of the last of `commands` that contains `suffix`, up to the next shell operator."""
    parts = (part for command in reversed(commands) for part in command.split(" && "))
    return shlex.split(next(part for part in parts if f"{suffix} " in f"{part} "))


def build_executable(bug: str, build_directory: Path, output_directory: Path) -> Path:
    file_name, replacements = BUGS[bug]
    original_path = REPOSITORY / "src" / file_name
    source_path, object_path, executable = (output_directory / f"{bug}{end}" for end in (".cpp", ".o", ""))
    source_path.write_text(plant_bug(original_path.read_text(), replacements))
    target = get_target(bug)
    ninja = ["ninja", "-t", "commands", target]
    commands = subprocess.check_output(ninja, cwd=build_directory, text=True).splitlines()

    compiler = find_command(commands, f"/src/{file_name}")
    compiler = [
        *compiler[: compiler.index("-MD")],
        "-w",
        "-O1",
        "-o",
        str(object_path),
        "-c",
        str(source_path),
    ]
    subprocess.run(compiler, cwd=build_directory, check=True)
    linker = find_command(commands, f"-o {target}")
    index = linker.index("-o")
    linker[index : index + 2] = [str(object_path), "-o", str(executable)]
    subprocess.run(linker, cwd=build_directory, check=True)
    return executable


def list_trials(bug: str, seed_count: int) -> list[list[str]]:
    """The arguments of each run that may catch `bug`."""
    if bug in TEST_FILTERS:
        return [[f"--gtest_filter={TEST_FILTERS[bug]}", "--gtest_brief=1"]]
    if bug in CROWD_BUGS:
        return [["--crowd", f"--seed={seed}"] for seed in range(seed_count // SEEDS_PER_TRIAL)]
    return [
        [f"--seed={seed}", f"--count={SEEDS_PER_TRIAL}", "--max-failures=1"]
        for seed in range(0, seed_count, SEEDS_PER_TRIAL)
    ]


def find_failure(executable: Path, arguments: list[str]) -> str | None:
    """The first line that describes a failure of the run, or None if it passes."""
    result = subprocess.run(
        [executable, *arguments], capture_output=True, text=True, timeout=TRIAL_TIMEOUT_S, check=False
    )
    if result.returncode == 0:
        return None
    match = re.search(r"^(seed \d+:|\[  FAILED  \]).*", result.stdout, re.MULTILINE)
    return (
        match[0]
        if match
        else f"{shlex.join(arguments)}: exit code {result.returncode}: {result.stderr[-200:].strip()}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", default=list(BUGS), help=f"of: {', '.join(BUGS)}")
    parser.add_argument(
        "--build", type=Path, default=REPOSITORY / "build", help="an up-to-date build directory"
    )
    parser.add_argument("--seeds", type=int, default=2000, help="the most seeds to try for each bug")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    build_directory = arguments.build.resolve()
    failures: dict[str, str] = {}

    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.jobs) as pool:
        builds = {
            bug: pool.submit(build_executable, bug, build_directory, Path(directory))
            for bug in arguments.bugs
        }

        def run_trial(bug: str, trial: list[str]) -> None:
            executable = builds[bug].result()
            if bug in failures or not (failure := find_failure(executable, trial)) or bug in failures:
                return
            failures[bug] = failure
            if control := find_failure(build_directory / get_target(bug), trial):
                raise SystemExit(f"the simulator fails without a planted bug: {control}")
            print(f"{bug}: {failure}", flush=True)

        # Every bug's first trial goes before any second one.
        trials = sorted(
            (index, bug, trial)
            for bug in builds
            for index, trial in enumerate(list_trials(bug, arguments.seeds))
        )
        for future in [pool.submit(run_trial, bug, trial) for _, bug, trial in trials]:
            future.result()

    missed_bugs = [bug for bug in builds if bug not in failures]
    for bug in missed_bugs:
        print(f"{bug}: NOT CAUGHT")
    return 1 if missed_bugs else 0


if __name__ == "__main__":
    sys.exit(main())
