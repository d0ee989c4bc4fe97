#!/usr/bin/env python3
"""Runs a steady population on a local cluster, and prints the time per tick and the memory as it goes on.

The scenario is a grid of halls. Each fills and drains in its own phase, so regions keep splitting and merging
while the total stays constant. Exits close and reopen, and vehicles drive past.
"""

import argparse
import json
import math
import os
import statistics
import time
from collections import Counter
from pathlib import Path

from throng_cli import (
    Json,
    LocalCluster,
    add_work_directory_argument,
    check_digests,
    is_running,
    open_work_directory,
    read_memory_bytes,
    read_stats,
    start_cluster,
)

HALL_LENGTH_M = 100
HALL_WIDTH_M = 60
#: The mean population of a hall, and the births per cycle that sustain it.
AGENTS_PER_HALL = 4500
BIRTHS_PER_CYCLE = 12_000
CYCLE_SECONDS = 360
WINDOW_COUNT = 10


def format_rectangle(x: float, y: float, length: float, width: float) -> str:
    return f"POLYGON (({x} {y}, {x + length} {y}, {x + length} {y + width}, {x} {y + width}, {x} {y}))"


def add_hall(scenario: Json, index: int, x: int, y: int, phase: float) -> None:
    name = f"hall-{index}"
    scenario["levels"].append(
        {"id": name, "elevation": 0, "walkable": format_rectangle(x, y, HALL_LENGTH_M, HALL_WIDTH_M)}
    )
    for side in range(2):
        area = format_rectangle(x + HALL_LENGTH_M - 2, y + side * HALL_WIDTH_M / 2, 2, HALL_WIDTH_M / 2)
        scenario["exits"].append({"id": f"{name}-exit-{side}", "level": name, "area": area})
    scenario["doors"].append({"id": f"{name}-door", "level": name, "line": [[x + 50, y], [x + 50, y + 60]]})
    for cycle in range(math.ceil(scenario["duration"] / CYCLE_SECONDS)):
        start = round((cycle + phase) * CYCLE_SECONDS, 1)
        source = {"id": f"{name}-source-{cycle}", "level": name, "count": BIRTHS_PER_CYCLE}
        area = format_rectangle(x + 1, y + 1, 10, HALL_WIDTH_M - 2)
        scenario["sources"].append(source | {"area": area, "start": start, "end": start + CYCLE_SECONDS / 2})


def make_scenario(agent_count: int, duration: float, seed: int) -> Json:
    scenario: Json = {"version": 1, "seed": seed, "duration": duration}
    scenario |= {key: [] for key in ("levels", "exits", "doors", "sources", "events")}
    hall_count = max(1, agent_count // AGENTS_PER_HALL)
    column_count = math.isqrt(hall_count)
    for index in range(hall_count):
        row, column = divmod(index, column_count)
        add_hall(scenario, index, column * (HALL_LENGTH_M + 2), row * (HALL_WIDTH_M + 2), index / hall_count)
    for index, start in enumerate(range(20, int(duration) - 20, 20)):
        exit_id = f"hall-{index % hall_count}-exit-0"
        scenario["events"] += [{"time": start, "close": exit_id}, {"time": start + 10, "open": exit_id}]
    end_x = column_count * (HALL_LENGTH_M + 2)
    scenario["roads"] = [{"id": "road", "level": "hall-0", "line": f"LINESTRING (-100 -10, {end_x} -10)"}]
    flow = {"id": "cars", "count": int(duration / 5), "from": [-100, -10], "to": [end_x, -10]}
    scenario["vehicles"] = [flow | {"start": 0, "end": duration}]
    return scenario


def measure_processes(processes: list[Json]) -> Counter[str]:
    """By role: the proportional set size in kilobytes, and the open files."""
    totals: Counter[str] = Counter()
    for process in processes:
        if not is_running(process["pid"]):
            raise SystemExit(
                f"{process['role']} {process['id']} ended:\n{Path(process['log']).read_text()[-2000:]}"
            )
        totals[f"{process['role']}_kb"] += round(read_memory_bytes(process["pid"]) / 1e3)
        totals["open_files"] += len(os.listdir(f"/proc/{process['pid']}/fd"))
    return totals


def sample_run(cluster: LocalCluster, run: str) -> list[tuple[int, Counter[str]]]:
    """The committed tick count and the processes' resources, every second until the run ends."""
    processes = cluster.list_processes()
    samples = []
    while (status := cluster.get_run_status(run))["state"] != "finished":
        samples.append((status["committed_tick_count"], measure_processes(processes)))
        time.sleep(1)
    return samples


def print_windows(stats: Json, samples: list[tuple[int, Counter[str]]]) -> None:
    window_size = (len(stats["commit_seconds"]) - 1) // WINDOW_COUNT
    for first in range(0, window_size * WINDOW_COUNT, window_size):
        end = first + window_size
        seconds = stats["commit_seconds"][end] - stats["commit_seconds"][first]
        row = {
            "last_tick": end,
            "mean_agent_count": round(statistics.mean(stats["agent_counts"][first:end])),
            "ms_per_tick": round(1000 * seconds / window_size, 2),
        }
        usages = [usage for tick, usage in samples if first <= tick < end]
        for key in usages[0] if usages else []:
            row[key] = statistics.median_low(usage[key] for usage in usages)
        print(json.dumps(row))
    print(json.dumps({key: value for key, value in stats.items() if not isinstance(value, list)}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=145_000, help="the approximate steady population")
    parser.add_argument("--ticks", type=int, default=36_000)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    add_work_directory_argument(parser)
    parser.add_argument("submit_options", nargs="*", help="after --, options of `throng submit`")
    arguments = parser.parse_args()
    with open_work_directory(arguments) as directory:
        scenario = directory / "scenario.yaml"
        scenario.write_text(json.dumps(make_scenario(arguments.agents, arguments.ticks / 10, arguments.seed)))
        with start_cluster(directory / "cluster", "--nodes", arguments.nodes) as cluster:
            run = cluster.submit_run(scenario, *arguments.submit_options)
            samples = sample_run(cluster, run)
            print_windows(read_stats(run), samples)
            check_digests(run, directory / "reference", scenario)


if __name__ == "__main__":
    main()
