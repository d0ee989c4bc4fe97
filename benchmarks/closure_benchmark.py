#!/usr/bin/env python3
"""Measures the commit gaps after an exit, a door and a road of the benchmark city close, and prints JSON.

Each kind closes through a scenario event, through `--close` and through a fork.
"""

import argparse
import json
import statistics
import time

from throng_cli import (
    add_cluster_arguments,
    check_digests,
    generate_city,
    list_commit_gaps,
    open_benchmark_cluster,
    read_stats,
    run_throng,
)

#: Between closures. The gaps of half as many ticks before and after a closure count as its effect.
INTERVAL_TICKS = 40
CHANGES = [
    ("event", "close", "hub-1"),
    ("event", "close", "arena-gate-1"),
    ("event", "close", "road-1"),
    ("event", "open", "hub-1"),
    ("option", "close", "hub-2"),
    ("option", "close", "stadium-1-gate-1"),
    ("option", "close", "road-2"),
    ("fork", "close", "hub-3"),
    ("fork", "close", "stadium-1-gate-2"),
    ("fork", "close", "road-3"),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, default_agent_count=5_000_000)
    parser.add_argument("--first-tick", type=int, default=60, help="of the first closure")
    arguments = parser.parse_args()
    schedule = [(arguments.first_tick + index * INTERVAL_TICKS, *row) for index, row in enumerate(CHANGES)]

    def list_close_options(*methods: str) -> list[str]:
        return [f"--close={name}@{tick / 10}" for tick, method, _, name in schedule if method in methods]

    with open_benchmark_cluster(arguments) as (url, directory):
        scenario = generate_city(directory / "city", arguments.agents, arguments.seed)
        events = [
            {"time": tick / 10, verb: name} for tick, method, verb, name in schedule if method == "event"
        ]
        scenario.write_text(f"{scenario.read_text()}events: {json.dumps(events)}\n")
        definition = [scenario, "--ticks", schedule[-1][0] + INTERVAL_TICKS]
        submit_options = ["--cluster", url, "--min-nodes", arguments.nodes, "--wait"]
        run = run_throng("submit", *definition, *list_close_options("option"), *submit_options, timeout=None)
        gaps = list_commit_gaps(read_stats(run := run.strip()))
        print(json.dumps({"median_gap_seconds": round(statistics.median(filter(None, gaps)), 3)}))
        for tick, method, verb, name in schedule:
            result: dict[str, object] = {"method": method, verb: name, "tick": tick}
            first_index = tick - INTERVAL_TICKS // 2
            if method == "fork":
                start_time = time.monotonic()
                run = run_throng("fork", run, "--tick", tick, "--close", name, "--wait", timeout=None).strip()
                wall_seconds = time.monotonic() - start_time
                gaps, first_index = list_commit_gaps(read_stats(run)), tick
                result["seconds_to_fork_tick"] = round(wall_seconds - sum(gaps[tick:]), 2)
            result["max_gap_seconds"] = round(max(gaps[first_index : tick + INTERVAL_TICKS // 2]), 3)
            print(json.dumps(result), flush=True)
        # Each fork continues the previous one, so the last has every closure.
        check_digests(run, directory / "reference", *definition, *list_close_options("option", "fork"))


if __name__ == "__main__":
    main()
