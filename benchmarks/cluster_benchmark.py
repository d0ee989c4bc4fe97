#!/usr/bin/env python3
"""Times `throng run` on the benchmark city, checks its digests against the reference run, and prints JSON."""

import argparse
import contextlib
import itertools
import json
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from throng_cli import (
    Json,
    add_work_directory_argument,
    generate_city,
    list_children,
    list_commit_gaps,
    make_command,
    open_work_directory,
    read_memory_bytes,
    read_stats,
    run_throng,
)

WINDOW_TICKS = 100
MEMORY_SAMPLE_SECONDS = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=500_000)
    parser.add_argument("--surge", type=int, help="agents in the stadium surge (default: 40%% of --agents)")
    parser.add_argument("--seed", type=int, default=1, help="of the generated city")
    parser.add_argument("--scenario", type=Path, help="run this scenario instead of a generated city")
    parser.add_argument("--ticks", type=int, default=1900)
    parser.add_argument("--nodes", type=int, help="default: that of `throng run`")
    parser.add_argument("--threads", type=int, help="per node; default: that of `throng run`")
    parser.add_argument("--split-threshold", type=int)
    parser.add_argument("--round-ticks", type=int)
    parser.add_argument("--repeats", type=int, default=1, help="timed runs, one JSON object each")
    parser.add_argument("--reference", type=Path, help="the reference run's directory; created if absent")
    add_work_directory_argument(parser)
    return parser.parse_args()


def measure_memory(parent_pid: int) -> int:
    """The bytes of memory of a process and its children."""
    total_bytes = 0
    for pid in [parent_pid, *list_children(parent_pid)]:
        with contextlib.suppress(OSError):
            total_bytes += read_memory_bytes(pid)
    return total_bytes


def time_run(command: list[str]) -> tuple[float, int]:
    """Returns the wall time and the peak of the sampled memory."""
    start_time = time.monotonic()
    peak_bytes = 0
    with subprocess.Popen(command) as process:
        while process.returncode is None:
            peak_bytes = max(peak_bytes, measure_memory(process.pid))
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(min(MEMORY_SAMPLE_SECONDS, 0.1 + (time.monotonic() - start_time) / 4))
    if process.returncode != 0:
        sys.exit(f"{command} exited with status {process.returncode}")
    return time.monotonic() - start_time, peak_bytes


def list_window_sums(totals: Sequence[float], window: int) -> list[float]:
    """The increase of `totals` over each run of `window` ticks, indexed by the tick before the run."""
    return [last - first for first, last in zip(totals, totals[window:], strict=False)]


def summarize_windows(stats: Json) -> Json:
    """The rates in the slowest window and in the one with the least rate of work: agents plus neighbours."""
    commit_seconds: list[float] = stats["commit_seconds"]
    window = min(WINDOW_TICKS, len(commit_seconds) - 1)
    work = map(sum, zip(stats["agent_counts"], stats["neighbor_counts"], strict=True))
    total_work = list(itertools.accumulate(work))
    mean_work_rate = (total_work[-1] - total_work[0]) / commit_seconds[-1]
    window_seconds = list_window_sums(commit_seconds, window)
    shares = [
        window_work / max(seconds, 1e-6) / mean_work_rate
        for window_work, seconds in zip(list_window_sums(total_work, window), window_seconds, strict=True)
    ]
    worst_tick = window_seconds.index(max(window_seconds))
    return {
        "worst_window_first_tick": worst_tick,
        "worst_window_ticks_per_second": window / window_seconds[worst_tick],
        "worst_window_share_of_mean_work_rate": shares[worst_tick],
        "least_work_rate_first_tick": shares.index(min(shares)),
        "least_share_of_mean_work_rate": min(shares),
    }


def summarize_run(stats: Json, wall_seconds: float, peak_bytes: int) -> Json:
    commit_seconds: list[float] = stats["commit_seconds"]
    step_count = len(commit_seconds) - 1
    gaps = list_commit_gaps(stats)
    agent_steps = stats["agent_steps"]
    return {
        "ticks": step_count,
        "peak_agent_count": max(stats["agent_counts"]),
        "wall_seconds": wall_seconds,
        # An upper bound: it includes stopping the cluster after the last commit.
        "seconds_to_first_tick": wall_seconds - commit_seconds[-1],
        "mean_ticks_per_second": step_count / commit_seconds[-1],
        **summarize_windows(stats),
        "p99_commit_gap_seconds": statistics.quantiles(gaps, n=100, method="inclusive")[-1],
        "agent_steps_per_core_second": agent_steps / stats["cpu_seconds"],
        "mean_busy_cores": stats["cpu_seconds"] / commit_seconds[-1],
        "memory_bytes_per_agent": peak_bytes / max(stats["agent_counts"]),
        "ghosts_per_agent_step": stats["ghost_count"] / agent_steps,
        "ghost_bytes_per_agent_step": stats["ghost_bytes"] / agent_steps,
        "stored_bytes_per_agent_step": stats["stored_bytes"] / agent_steps,
    } | {key: value for key, value in stats.items() if not isinstance(value, list)}


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    scenario = arguments.scenario or generate_city(
        directory / "city", arguments.agents, arguments.seed, arguments.surge
    )
    definition = [scenario, "--ticks", arguments.ticks]
    reference = arguments.reference or directory / "reference"
    if not reference.exists():
        subprocess.run(
            make_command("reference", *definition, "--digests-only", "--output", reference), check=True
        )
    options = {
        "nodes": arguments.nodes,
        "threads": arguments.threads,
        "split-threshold": arguments.split_threshold,
        "round-ticks": arguments.round_ticks,
    }
    flags = [f"--{name}={value}" for name, value in options.items() if value is not None]
    output = directory / "run"
    for _ in range(arguments.repeats):
        wall_seconds, peak_bytes = time_run(make_command("run", *definition, *flags, "--output", output))
        if run_throng("digest", output) != run_throng("digest", reference):
            sys.exit(f"the digests differ from those of {reference}")
        summary = summarize_run(read_stats(output), wall_seconds, peak_bytes)
        print(json.dumps({key: round(value, 3) for key, value in summary.items()}, indent=2), flush=True)
        shutil.rmtree(output)


def main() -> None:
    arguments = parse_arguments()
    with open_work_directory(arguments) as directory:
        run_benchmark(arguments, directory)


if __name__ == "__main__":
    main()
