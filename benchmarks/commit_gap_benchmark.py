#!/usr/bin/env python3
"""Measures the gap between commits when a process of a local cluster is killed or paused, and prints JSON."""

import argparse
import json
import math
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from throng_cli import (
    Json,
    LocalCluster,
    add_work_directory_argument,
    generate_city,
    list_commit_gaps,
    open_work_directory,
    read_stats,
    run_throng,
    start_cluster,
    wait_until,
)

TARGETS = ["node", "host", "coordinator", "etcd"]
#: Commits after a fault that still count as its effect; commits in flight hide a fault for a few ticks.
AFFECTED_TICK_COUNT = 40


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=500_000)
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--hosts", type=int, default=10)
    parser.add_argument("--rate", type=float, default=10, help="ticks per second")
    parser.add_argument("--faults", type=int, default=20, help="per target; kills and pauses alternate")
    parser.add_argument("--targets", nargs="+", choices=TARGETS, default=TARGETS)
    parser.add_argument("--seed", type=int, default=1, help="of the city and of the choice of nodes")
    add_work_directory_argument(parser)
    return parser.parse_args()


def is_etcd_leader(member: Json) -> bool:
    urls = member["command"][member["command"].index("--members") + 1].split(",")
    socket_path = urls[member["id"]].removeprefix("unix://")
    command = [
        "curl",
        "--silent",
        "--unix-socket",
        socket_path,
        "--data",
        "{}",
        "http://localhost/v3/maintenance/status",
    ]
    status = json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
    return "leader" in status and status["leader"] == status["header"]["member_id"]


def choose_processes(cluster: LocalCluster, target: str, generator: random.Random) -> list[Json]:
    """The leading coordinator, the etcd leader, a node that owns regions, or all nodes of its host."""
    if target == "coordinator":
        return [cluster.find_leader()]
    if target == "etcd":
        return wait_until(lambda: list(filter(is_etcd_leader, cluster.list_processes("etcd"))))
    owner = generator.choice([node for node in cluster.get_status()["nodes"] if node["region_count"] > 0])
    key = "host" if target == "host" else "id"
    return [node for node in cluster.list_processes("node") if node[key] == owner[key]]


def inject_fault(cluster: LocalCluster, run: str, processes: list[Json], is_kill: bool) -> Json:
    """Returns the ticks that the fault affected, and the time until other nodes had restored two copies."""
    first_tick = cluster.get_run_status(run)["committed_tick_count"] - 1
    start_time = time.monotonic()
    for process in processes:
        os.kill(process["pid"], signal.SIGKILL if is_kill else signal.SIGSTOP)
    cluster.wait_for_ticks(run, AFFECTED_TICK_COUNT)
    last_tick = cluster.get_run_status(run)["committed_tick_count"] - 1
    cluster.wait_for_replication()
    repair_seconds = time.monotonic() - start_time
    if is_kill:
        cluster.restart_processes(processes)
    else:
        for process in processes:
            os.kill(process["pid"], signal.SIGCONT)
    cluster.wait_for_ticks(run, AFFECTED_TICK_COUNT)
    return {"first_tick": first_tick, "last_tick": last_tick, "repair_seconds": repair_seconds}


def summarize_faults(faults: list[Json], gaps: list[float]) -> Json:
    fault_gaps = [round(max(gaps[fault["first_tick"] : fault["last_tick"]]), 2) for fault in faults]
    return {
        "p95_gap_seconds": sorted(fault_gaps)[math.ceil(0.95 * len(faults)) - 1],
        "kill_gap_seconds": fault_gaps[0::2],
        "pause_gap_seconds": fault_gaps[1::2],
        "max_repair_seconds": round(max(fault["repair_seconds"] for fault in faults), 1),
    }


def measure_target(arguments: argparse.Namespace, directory: Path, scenario: Path, target: str) -> Json:
    generator = random.Random(arguments.seed)
    with start_cluster(
        directory / "cluster", "--nodes", arguments.nodes, "--hosts", arguments.hosts
    ) as cluster:
        run = cluster.submit_run(scenario, "--rate", arguments.rate)
        cluster.wait_for_ticks(run, AFFECTED_TICK_COUNT)
        faults = [
            inject_fault(cluster, run, choose_processes(cluster, target, generator), is_kill=index % 2 == 0)
            for index in range(arguments.faults)
        ]
        if cluster.get_run_status(run)["state"] != "running":
            sys.exit("the run ended before the last fault; lower --rate or --faults")
        run_throng("cluster", "cancel", run)
        stats, digests = read_stats(run), run_throng("digest", run)
    last_tick = digests.count("\n") - 2
    run_throng(
        "reference",
        scenario,
        "--ticks",
        last_tick,
        "--digests-only",
        "--output",
        directory / "reference",
        timeout=None,
    )
    if digests != run_throng("digest", directory / "reference"):
        sys.exit(f"the digests differ from the reference after faults of target {target}")
    return {"target": target, "recovery_count": stats["recovery_count"]} | summarize_faults(
        faults, list_commit_gaps(stats)
    )


def main() -> None:
    arguments = parse_arguments()
    for target in arguments.targets:
        with open_work_directory(arguments) as directory:
            scenario = generate_city(directory / "city", arguments.agents, arguments.seed)
            print(json.dumps(measure_target(arguments, directory, scenario, target)), flush=True)


if __name__ == "__main__":
    main()
