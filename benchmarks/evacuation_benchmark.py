#!/usr/bin/env python3
"""Times the way from a scenario file to the comparison of two complete runs, one with an exit closed.

It then checks the digests against reference runs, and prints JSON (docs/benchmark-city.md).
"""

import argparse
import contextlib
import json
import random
import re
import shlex
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from throng_cli import (
    Json,
    LocalCluster,
    add_cluster_arguments,
    call_throng,
    list_commit_gaps,
    open_work_directory,
    run_throng,
    start_cluster,
    time_throng,
)

POLL_INTERVAL_SECONDS = 0.5
# The generator numbers the parks by descending capacity.
BUSIEST_METRO_EXIT = "park-1"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, 100_000)
    parser.add_argument("--threads", type=int, default=2, help="per node of the local cluster")
    parser.add_argument("--scenario", type=Path, help="run this scenario instead of a generated metro")
    parser.add_argument(
        "--close",
        metavar="ID",
        help="what the variant closes; by default the busiest exit, which for a --scenario is known only "
        "once the baseline has ended",
    )
    parser.add_argument("--ticks", type=int, help="stop both runs at this tick")
    parser.add_argument(
        "--timeout", type=float, metavar="SECONDS", help="cancel the runs then, and compare their ticks"
    )
    parser.add_argument("--retain-ticks", type=int)
    parser.add_argument(
        "--kill-interval", type=float, metavar="SECONDS", help="kill a working node this often"
    )
    parser.add_argument(
        "--kill-command",
        help="with --cluster: the command that kills a node, with the placeholders {node} and {host}",
    )
    parser.add_argument(
        "--reference-ticks",
        type=int,
        help="compare only the digests up to this tick (default: all); 0 skips all checks",
    )
    parser.add_argument("--references", type=Path, help="keeps the reference runs for the same options")
    parser.add_argument(
        "--output", type=Path, help="keeps the comparison, and each run's digests and statistics"
    )
    parser.add_argument("--log-interval", type=float, default=10, metavar="SECONDS")
    arguments = parser.parse_args()
    if arguments.kill_interval and bool(arguments.cluster) != bool(arguments.kill_command):
        parser.error("--kill-interval needs --kill-command with --cluster, and only then")
    return arguments


def make_options(name: str, value: object) -> list[object]:
    return [] if value is None else [name, value]


def generate_metro(arguments: argparse.Namespace, directory: Path) -> tuple[Path, float]:
    """Returns the scenario file and the calculated clearance time in seconds."""
    options = ["--agents", arguments.agents, "--seed", arguments.seed, "--output", directory]
    result = call_throng("generate", "metro", *options)
    match = re.search(r"calculated clearance time: (\d+) s", result.stderr)
    if match is None:
        sys.exit(result.stderr)
    return directory / "scenario.yaml", float(match[1])


class PhaseClock:
    """Times consecutive phases, and logs with the seconds since its creation."""

    def __init__(self) -> None:
        self.start_time = time.monotonic()
        self.phase_seconds: dict[str, float] = {}

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self.start_time

    def log_message(self, text: str) -> None:
        print(f"{self.get_elapsed_seconds():7.1f} s  {text}", file=sys.stderr, flush=True)

    @contextlib.contextmanager
    def time_phase(self, name: str) -> Iterator[None]:
        start_seconds = self.get_elapsed_seconds()
        yield
        self.phase_seconds[name] = self.get_elapsed_seconds() - start_seconds
        self.log_message(f"phase {name} took {self.phase_seconds[name]:.1f} s")


class RunMonitor:
    """Waits for runs. Meanwhile it logs their progress, and applies --kill-interval and --timeout."""

    def __init__(
        self, arguments: argparse.Namespace, url: str, local_cluster: LocalCluster | None, clock: PhaseClock
    ) -> None:
        self.arguments = arguments
        self.url = url
        self.local_cluster = local_cluster
        self.clock = clock
        self.generator = random.Random(arguments.seed)
        self.kill_count = 0
        # These three are by the name of a run.
        self.run_urls: dict[str, str] = {}
        self.end_seconds: dict[str, float] = {}
        self.logged_tick_counts: dict[str, int] = {}
        self.log_seconds = 0.0

    def add_run(self, name: str, *command: object) -> str:
        """Returns the URL that `command` prints."""
        self.run_urls[name] = run_throng(*command, timeout=None).strip()
        self.clock.log_message(f"{name}: {self.run_urls[name]}")
        return self.run_urls[name]

    def wait_for_run(self, name: str, tick_count: int | None = None) -> None:
        """Returns once the run has ended, or has committed `tick_count` ticks."""
        while name not in self.end_seconds:
            # Without a leader, the status has neither runs nor nodes.
            output = call_throng("cluster", "status", "--cluster", self.url, "--json").stdout
            status = {"runs": [], "nodes": []} | json.loads(output or "{}")
            runs = {
                run_name: run
                for run_name, url in self.run_urls.items()
                for run in status["runs"]
                if url.endswith(run["run"]) and run_name not in self.end_seconds
            }
            for run_name, run in runs.items():
                self.record_end(run_name, run)
            if name in self.end_seconds or (
                tick_count and name in runs and runs[name]["committed_tick_count"] >= tick_count
            ):
                return
            self.log_progress(runs, status["nodes"])
            self.kill_node_if_due(status["nodes"])
            time.sleep(POLL_INTERVAL_SECONDS)

    def record_end(self, name: str, run: Json) -> None:
        """Exits if the run has failed, and cancels it after --timeout."""
        if run["state"] in ("failed", "cancelled"):
            sys.exit(f"{self.run_urls[name]} is {run['state']}: {run['error']}")
        seconds = self.clock.get_elapsed_seconds()
        if run["state"] == "finished":
            self.clock.log_message(f"{name} has finished with {run['committed_tick_count']} ticks")
        elif self.arguments.timeout and seconds > self.arguments.timeout:
            run_throng("cluster", "cancel", self.run_urls[name])
            self.clock.log_message(f"{name} is cancelled after {run['committed_tick_count']} ticks")
        else:
            return
        self.end_seconds[name] = seconds

    def log_progress(self, runs: dict[str, Json], nodes: list[Json]) -> None:
        interval_seconds = self.clock.get_elapsed_seconds() - self.log_seconds
        if interval_seconds < self.arguments.log_interval:
            return
        self.log_seconds += interval_seconds
        if not runs:
            self.clock.log_message("the cluster has no leader")
        for name, run in runs.items():
            tick_count = run["committed_tick_count"]
            rate = (tick_count - self.logged_tick_counts.get(name, 0)) / interval_seconds
            self.logged_tick_counts[name] = tick_count
            owners = [node for node in nodes if node["run"] == run["run"] and node["region_count"] > 0]
            free_bytes = min(node["available_disk_bytes"] or 0 for node in owners) if owners else 0
            self.clock.log_message(
                f"{name}: tick {tick_count}, {rate:.0f} ticks/s, {run['agent_count']} agents, "
                f"{len(owners)} owners with {free_bytes / 1e9:.1f} GB free or more, "
                f"{run['counters']['recovery_count']} recoveries; {run.get('waiting_reason') or run['state']}"
            )

    def kill_node_if_due(self, nodes: list[Json]) -> None:
        interval = self.arguments.kill_interval
        owners = [node for node in nodes if node["state"] == "live" and node["region_count"] > 0]
        if not interval or not owners or self.clock.get_elapsed_seconds() < (self.kill_count + 1) * interval:
            return
        node = self.generator.choice(owners)
        self.clock.log_message(f"killing node {node['id']}")
        self.kill_count += 1
        if self.local_cluster is None:
            words = shlex.split(self.arguments.kill_command)
            command = [
                word.replace("{node}", str(node["id"])).replace("{host}", node["host"]) for word in words
            ]
            subprocess.run(command, check=True, stdout=sys.stderr)
            return
        processes = [item for item in self.local_cluster.list_processes("node") if item["id"] == node["id"]]
        self.local_cluster.kill_processes([process for process in processes if process["pid"]])
        self.local_cluster.restart_processes(processes)


def find_busiest_exit(run_url: str) -> str:
    exits = json.loads(run_throng("report", run_url, "--json", timeout=None))["exits"]
    return str(max(exits, key=lambda exit_id: exits[exit_id]["count"]))


def summarize_run(name: str, run_url: str, output_directory: Path) -> Json:
    """Also writes the run's statistics and digests to `output_directory`."""
    (output_directory / f"{name}-digests.csv").write_text(run_throng("digest", run_url, timeout=None))
    stats_text = run_throng("stats", run_url, timeout=None)
    (output_directory / f"{name}-stats.json").write_text(stats_text)
    stats = json.loads(stats_text)
    agent_steps = max(stats["agent_steps"], 1)
    return {
        "last_tick": len(stats["agent_counts"]) - 1,
        "last_agent_count": stats["agent_counts"][-1],
        "peak_agent_count": max(stats["agent_counts"]),
        "computing_seconds": stats["commit_seconds"][-1],
        "longest_commit_gap_seconds": max(list_commit_gaps(stats)[1:], default=0),
        "cpu_ns_per_agent_step": 1e9 * stats["cpu_seconds"] / agent_steps,
        "written_bytes_per_agent_step": stats["stored_bytes"] / agent_steps,
        **{key: stats[key] for key in ("agent_steps", "cpu_seconds", "recovery_count")},
    }


def check_run(arguments: argparse.Namespace, run_url: str, reference: Path, definition: list[object]) -> Json:
    """Exits unless the run has the digests of the reference run of `definition`."""
    # The lines are a header, and one for each tick from 0.
    digests = run_throng("digest", run_url, timeout=None).splitlines()
    last_tick = min(len(digests) - 2, arguments.reference_ticks or len(digests))
    if not reference.exists():
        # A run that ends by itself must end at the same tick as its reference.
        is_limited = arguments.timeout or last_tick < len(digests) - 2
        options = [*make_options("--ticks", last_tick if is_limited else arguments.ticks), "--digests-only"]
        run_throng("reference", *definition, *options, "--output", reference, timeout=None)
    if digests[: last_tick + 2] != run_throng("digest", reference, timeout=None).splitlines():
        sys.exit(f"the digests of {run_url} differ from those of {reference}")
    result: Json = {"last_reference_tick": last_tick}
    if arguments.retain_ticks and (tick := len(digests) // 2 // 200 * 200 - 1) > 0:
        # Reading a thinned tick steps the whole world on another partition, and checks the digest.
        seconds = time_throng("read", run_url, "--tick", tick, "--box=0,0,0,0,0,0")
        result |= {"recomputed_tick": tick, "recomputation_seconds": seconds}
    return result


def run_benchmark(
    arguments: argparse.Namespace, directory: Path, url: str, local_cluster: LocalCluster | None
) -> Json:
    result: Json = {}
    scenario, closed_id = arguments.scenario, arguments.close
    if scenario is None:
        scenario, result["calculated_evacuation_time"] = generate_metro(arguments, directory / "metro")
        closed_id = closed_id or BUSIEST_METRO_EXIT
    options = [
        *make_options("--ticks", arguments.ticks),
        *make_options("--retain-ticks", arguments.retain_ticks),
    ]
    output_directory = arguments.output or directory
    output_directory.mkdir(parents=True, exist_ok=True)

    clock = PhaseClock()
    monitor = RunMonitor(arguments, url, local_cluster, clock)
    with clock.time_phase("compile_and_submit"):
        baseline = monitor.add_run("baseline", "submit", scenario, "--cluster", url, *options)
    with clock.time_phase("first_tick"):
        monitor.wait_for_run("baseline", 1)
    if closed_id is None:
        with clock.time_phase("baseline_alone"):
            monitor.wait_for_run("baseline")
            closed_id = find_busiest_exit(baseline)
    with clock.time_phase("fork"):
        variant = monitor.add_run("variant", "fork", baseline, "--tick", 0, "--close", closed_id)
    with clock.time_phase("runs"):
        for name in monitor.run_urls:
            monitor.wait_for_run(name)
    with clock.time_phase("compare"):
        run_throng(
            "compare", baseline, variant, "--output", output_directory / "comparison.html", timeout=None
        )
    result |= {
        "seconds_to_comparison": clock.get_elapsed_seconds(),
        "phase_seconds": clock.phase_seconds,
        "closed": closed_id,
        "kill_count": monitor.kill_count,
    }

    for name, run_url in monitor.run_urls.items():
        result[name] = {"end_seconds": monitor.end_seconds[name]} | summarize_run(
            name, run_url, output_directory
        )
    if arguments.reference_ticks != 0:
        clock.log_message(f"checking the digests; so far: {json.dumps(result)}")
        references = arguments.references or directory
        for name, events in (("baseline", []), ("variant", ["--close", closed_id])):
            result[name] |= check_run(
                arguments, monitor.run_urls[name], references / name, [scenario, *events]
            )
    return result


def main() -> None:
    arguments = parse_arguments()
    with open_work_directory(arguments) as directory:
        if arguments.cluster:
            result = run_benchmark(arguments, directory, arguments.cluster, None)
        else:
            options = ["--nodes", arguments.nodes, "--threads", arguments.threads]
            with start_cluster(directory / "cluster", *options) as cluster:
                result = run_benchmark(arguments, directory, cluster.url, cluster)
    rounded = json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 3))
    print(json.dumps(rounded, indent=2))


if __name__ == "__main__":
    main()
