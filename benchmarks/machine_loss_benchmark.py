#!/usr/bin/env python3
"""Measures what nodes that come and go cost a run on a local cluster, and prints JSON."""

import argparse
import collections
import itertools
import json
import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path

from throng_cli import (
    Json,
    LocalCluster,
    add_work_directory_argument,
    generate_city,
    is_running,
    list_commit_gaps,
    open_work_directory,
    read_stats,
    run_throng,
    start_cluster,
    wait_until,
)

FAULTS = {
    "none": "no fault; the others are compared with it",
    "kill": "a node is killed every 10 s, and restarts after 1 s",
    "notice": "a node gets SIGTERM every 10 s, and restarts 1 s after its exit",
    "zone": "one zone of three is killed",
    "silent-zone": "one zone of three is paused",
    "tenth": "a tenth of the nodes get SIGTERM",
}
FAULT_INTERVAL_S = 10
#: Ticks before the measurement, in which the first maps settle.
WARMUP_TICK_COUNT = 100


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=500_000)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--ticks", type=int, default=2000)
    description = "; ".join(f"{name}: {text}" for name, text in FAULTS.items())
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help=description)
    parser.add_argument("--seed", type=int, default=1, help="of the city and of the choice of nodes")
    add_work_directory_argument(parser)
    return parser.parse_args()


def stop_nodes(nodes: list[Json], stop_signal: signal.Signals) -> float:
    """Returns the seconds until all have exited."""
    start_time = time.monotonic()
    for node in nodes:
        os.kill(node["pid"], stop_signal)
    wait_until(lambda: not any(is_running(node["pid"]) for node in nodes))
    return round(time.monotonic() - start_time, 2)


def restart_nodes_in_turn(
    cluster: LocalCluster, run: str, stop_signal: signal.Signals, seed: int
) -> list[float]:
    """Until the run ends; returns each node's seconds to exit."""
    generator = random.Random(seed)
    exit_times = []
    fault_time = time.monotonic()
    while cluster.get_run_status(run)["state"] == "running":
        if time.monotonic() >= fault_time:
            fault_time += FAULT_INTERVAL_S
            node = generator.choice([node for node in cluster.list_processes("node") if node["pid"]])
            exit_times.append(stop_nodes([node], stop_signal))
            time.sleep(1)
            cluster.restart_processes([node])
        time.sleep(0.25)
    return exit_times


def inject_faults(cluster: LocalCluster, run: str, fault: str, arguments: argparse.Namespace) -> list[float]:
    """Returns the seconds that the stopped nodes took to exit."""
    if fault == "none":
        return []
    if fault in ("kill", "notice"):
        return restart_nodes_in_turn(
            cluster, run, signal.SIGKILL if fault == "kill" else signal.SIGTERM, arguments.seed
        )
    cluster.wait_for_ticks(run, arguments.ticks // 2)
    nodes = cluster.list_processes("node")
    if fault == "tenth":
        return [stop_nodes(nodes[: (len(nodes) + 9) // 10], signal.SIGTERM)]
    for node in nodes:
        if node["zone"] == "zone-1":
            os.kill(node["pid"], signal.SIGKILL if fault == "zone" else signal.SIGSTOP)
    return []


def measure_fault(arguments: argparse.Namespace, directory: Path, scenario: Path, fault: str) -> Json:
    options = ["--nodes", arguments.nodes, "--threads", 1, *(["--zones", 3] if "zone" in fault else [])]
    with start_cluster(directory / "cluster", *options) as cluster:
        run = cluster.submit_run(scenario, "--ticks", arguments.ticks, "--min-nodes", arguments.nodes)
        cluster.wait_for_ticks(run, WARMUP_TICK_COUNT)
        exit_times = inject_faults(cluster, run, fault, arguments)
        while cluster.get_run_status(run)["state"] != "finished":
            time.sleep(0.25)
        stats, digests = read_stats(run), run_throng("digest", run)
    has_refills = any(cluster.directory.glob("nodes/*/runs/*/refill-*"))
    shutil.rmtree(cluster.directory)
    if digests != run_throng("digest", directory / "reference"):
        sys.exit(f"the digests differ from the reference after fault {fault}")
    gaps = list_commit_gaps(stats)[WARMUP_TICK_COUNT:]
    tick_counts = collections.Counter(map(int, itertools.accumulate(gaps)))
    return {
        "fault": fault,
        "ticks_per_second": round(len(gaps) / sum(gaps), 1),
        "recovery_count": stats["recovery_count"],
        "longest_gap_seconds": [round(gap, 2) for gap in sorted(gaps)[-3:]],
        "exit_seconds": exit_times,
        "has_recomputed_records": has_refills,
        "ticks_by_second": [tick_counts[second] for second in range(max(tick_counts))],
    }


def main() -> None:
    arguments = parse_arguments()
    with open_work_directory(arguments) as directory:
        scenario = generate_city(directory / "city", arguments.agents, arguments.seed)
        options = ["--ticks", arguments.ticks, "--digests-only", "--output", directory / "reference"]
        run_throng("reference", scenario, *options, timeout=None)
        for fault in arguments.faults:
            print(json.dumps(measure_fault(arguments, directory, scenario, fault)), flush=True)


if __name__ == "__main__":
    main()
