#!/usr/bin/env python3
"""Times the way from a scenario file to the comparison of two complete runs, one with an exit closed.

It then checks the digests against reference runs, and prints JSON (docs/benchmark-city.md).
"""

import argparse
import json
import random
import re
import shlex
import subprocess
import sys
import time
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
LOG_INTERVAL_SECONDS = 30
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
    parser.add_argument("--retain-ticks", type=int)
    parser.add_argument(
        "--kill-interval", type=float, metavar="SECONDS", help="kill a working node this often"
    )
    parser.add_argument(
        "--kill-command",
        help="with --cluster: the command that kills a node, with the placeholders {node} and {host}",
    )
    parser.add_argument(
        "--reference-ticks", type=int, help="compare only the digests up to this tick (default: all)"
    )
    parser.add_argument("--references", type=Path, help="keeps the reference runs for the same options")
    parser.add_argument("--output", type=Path, help="keeps the comparison's page")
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


class RunMonitor:
    """Waits for runs, and meanwhile kills a node every --kill-interval."""

    def __init__(self, arguments: argparse.Namespace, url: str, local_cluster: LocalCluster | None) -> None:
        self.arguments = arguments
        self.url = url
        self.local_cluster = local_cluster
        self.generator = random.Random(arguments.seed)
        self.kill_count = 0
        self.start_time = self.log_time = time.monotonic()

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self.start_time

    def kill_node_if_due(self, status: Json) -> None:
        interval = self.arguments.kill_interval
        nodes = [node for node in status["nodes"] if node["state"] == "live" and node["region_count"] > 0]
        if not interval or not nodes or self.get_elapsed_seconds() < (self.kill_count + 1) * interval:
            return
        node = self.generator.choice(nodes)
        print(f"killing node {node['id']}", file=sys.stderr)
        self.kill_count += 1
        if self.local_cluster is None:
            words = shlex.split(self.arguments.kill_command)
            subprocess.run([word.format(node=node["id"], host=node["host"]) for word in words], check=True)
            return
        processes = [item for item in self.local_cluster.list_processes("node") if item["id"] == node["id"]]
        self.local_cluster.kill_processes([process for process in processes if process["pid"]])
        self.local_cluster.restart_processes(processes)

    def wait_for_run(self, run_url: str, tick_count: int | None = None) -> None:
        """Returns once the run is finished, or has committed `tick_count` ticks."""
        while True:
            # Without a leader, the status has neither runs nor nodes.
            output = call_throng("cluster", "status", "--cluster", self.url, "--json").stdout
            status = {"runs": [], "nodes": []} | json.loads(output or "{}")
            for run in status["runs"]:
                if not run_url.endswith(run["run"]):
                    continue
                if run["state"] in ("failed", "cancelled"):
                    sys.exit(f"{run_url} is {run['state']}: {run['error']}")
                if run["state"] == "finished" or (tick_count and run["committed_tick_count"] >= tick_count):
                    return
            self.log_progress(status)
            self.kill_node_if_due(status)
            time.sleep(POLL_INTERVAL_SECONDS)

    def log_progress(self, status: Json) -> None:
        if time.monotonic() - self.log_time < LOG_INTERVAL_SECONDS:
            return
        self.log_time = time.monotonic()
        texts = [
            f"{run['committed_tick_count']} ticks, {run['agent_count']} agents"
            for run in status["runs"]
            if run["state"] == "running"
        ]
        print(f"{self.get_elapsed_seconds():.0f} s: {'; '.join(texts)}", file=sys.stderr)


def read_json(*arguments: object) -> Json:
    document: Json = json.loads(run_throng(*arguments, timeout=None))
    return document


def find_busiest_exit(report: Json) -> str:
    return str(max(report["exits"], key=lambda exit_id: report["exits"][exit_id]["count"]))


def summarize_run(run_url: str) -> Json:
    report = read_json("report", run_url, "--json")
    stats = read_json("stats", run_url)
    return {
        **{key: report[key] for key in ("ticks", "end_reason", "evacuation_time")},
        "busiest_exit": find_busiest_exit(report),
        "mean_minutes_per_agent": stats["agent_steps"] / report["agent_count"] / 600,
        "peak_agent_count": max(stats["agent_counts"]),
        "computing_seconds": stats["commit_seconds"][-1],
        "longest_commit_gap_seconds": max(list_commit_gaps(stats)[1:], default=0),
        "cpu_ns_per_agent_step": 1e9 * stats["cpu_seconds"] / stats["agent_steps"],
        "written_bytes_per_agent_step": stats["stored_bytes"] / stats["agent_steps"],
        **{key: stats[key] for key in ("agent_steps", "cpu_seconds", "recovery_count")},
    }


def check_run(arguments: argparse.Namespace, run_url: str, reference: Path, definition: list[object]) -> Json:
    """Exits unless the run has the digests of the reference run of `definition`."""
    digests = run_throng("digest", run_url, timeout=None).splitlines()
    tick_limits = [ticks for ticks in (arguments.ticks, arguments.reference_ticks) if ticks is not None]
    if not reference.exists():
        options = [*make_options("--ticks", min(tick_limits, default=None)), "--digests-only"]
        run_throng("reference", *definition, *options, "--output", reference, timeout=None)
    # The lines are a header, and one for each tick from 0.
    compared_digests = (
        digests if arguments.reference_ticks is None else digests[: arguments.reference_ticks + 2]
    )
    if compared_digests != run_throng("digest", reference, timeout=None).splitlines():
        sys.exit(f"the digests of {run_url} differ from those of {reference}")
    result: Json = {"last_reference_tick": len(compared_digests) - 2}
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

    monitor = RunMonitor(arguments, url, local_cluster)
    baseline = run_throng("submit", scenario, "--cluster", url, *options, timeout=None).strip()
    result["seconds_to_submission"] = monitor.get_elapsed_seconds()
    monitor.wait_for_run(baseline, 1)
    result["seconds_to_first_tick"] = monitor.get_elapsed_seconds()
    if closed_id is None:
        monitor.wait_for_run(baseline)
        closed_id = find_busiest_exit(read_json("report", baseline, "--json"))
    variant = run_throng("fork", baseline, "--tick", 0, "--close", closed_id, timeout=None).strip()
    for run_url in (baseline, variant):
        monitor.wait_for_run(run_url)
    result["seconds_to_last_tick"] = monitor.get_elapsed_seconds()
    page = arguments.output or directory / "comparison.html"
    run_throng("compare", baseline, variant, "--html", "--output", page, timeout=None)
    result["seconds_to_comparison"] = monitor.get_elapsed_seconds()
    result |= {"closed": closed_id, "kill_count": monitor.kill_count}
    print(f"the comparison is complete; checking {baseline} and {variant}: {result}", file=sys.stderr)

    references = arguments.references or directory
    for name, run_url, events in (("baseline", baseline, []), ("variant", variant, ["--close", closed_id])):
        checks = check_run(arguments, run_url, references / name, [scenario, *events])
        result[name] = summarize_run(run_url) | checks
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
