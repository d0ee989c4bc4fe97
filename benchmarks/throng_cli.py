"""Drives the `throng` executable; shared by the cluster benchmarks and tests."""

import argparse
import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

THRONG_BINARY = Path(os.environ.get("THRONG_BINARY", Path(__file__).parents[1] / "build/throng")).absolute()
# Timed commands include the compilation of their scenario.
os.environ.setdefault("THRONG_CACHE_DIR", "")
EXIT_BAD_INPUT = 2
EXIT_UNAVAILABLE = 3

Json = dict[str, Any]
Result = TypeVar("Result")


def make_command(*arguments: object) -> list[str]:
    return [str(THRONG_BINARY), *map(str, arguments)]


def call_throng(*arguments: object, timeout: float | None = 300) -> subprocess.CompletedProcess[str]:
    """Runs a command, whatever its exit status."""
    return subprocess.run(make_command(*arguments), capture_output=True, text=True, timeout=timeout)


def run_throng(*arguments: object, timeout: float | None = 300) -> str:
    """Runs a command that must succeed, and returns its standard output."""
    result = call_throng(*arguments, timeout=timeout)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with status {result.returncode}:\n{result.stderr}")
    return result.stdout


def read_stats(run: object) -> Json:
    stats: Json = json.loads(run_throng("stats", run))
    return stats


def list_commit_gaps(stats: Json) -> list[float]:
    """The seconds between commits; the value at index T precedes the commit of tick T + 1."""
    return [later - earlier for earlier, later in itertools.pairwise(stats["commit_seconds"])]


def time_throng(*arguments: object) -> float:
    """The wall time in seconds of a command that must succeed; its standard output is discarded."""
    start_time = time.monotonic()
    result = subprocess.run(make_command(*arguments), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with status {result.returncode}:\n{result.stderr.decode()}")
    return time.monotonic() - start_time


def generate_city(directory: Path, agent_count: int, seed: int, surge_count: int | None = None) -> Path:
    """Writes the benchmark city, and returns the scenario file. By default 40% of its agents surge."""
    surge_count = agent_count * 2 // 5 if surge_count is None else surge_count
    options = ["--agents", agent_count, "--surge", surge_count, "--seed", seed]
    run_throng("generate", "city", *options, "--output", directory, timeout=None)
    return directory / "scenario.yaml"


def check_digests(run: object, directory: Path, *definition: object) -> None:
    """Exits unless `run` has the digests of the reference run of `definition`, which goes to `directory`."""
    run_throng("reference", *definition, "--digests-only", "--output", directory, timeout=None)
    if run_throng("digest", run) != run_throng("digest", directory):
        sys.exit(f"the digests of {run} differ from those of the reference run")


def wait_until(get_result: Callable[[], Result | None], timeout: float = 120) -> Result:
    """Polls `get_result` until it returns a true value, and returns that."""
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{get_result} returned no true value within {timeout} s")
        time.sleep(0.02)
    return result


def list_children(pid: int) -> dict[int, list[str]]:
    """The command line of each running child of process `pid`."""
    children = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            state, parent = (directory / "stat").read_text().rpartition(")")[2].split()[:2]
            if int(parent) == pid and state != "Z":
                children[int(directory.name)] = (directory / "cmdline").read_text().split("\0")
    return children


def read_memory_bytes(pid: int) -> int:
    """The proportional set size of process `pid`, in which pages that processes share count once."""
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return 1024 * sum(int(line.split()[1]) for line in lines if line.startswith("Pss:"))


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class LocalCluster:
    """A cluster that `throng cluster up` has started."""

    def __init__(self, directory: Path, url: str) -> None:
        self.directory = directory
        self.url = url
        self.restarted_processes: list[subprocess.Popen[bytes]] = []
        self.port_reservations: dict[int, socket.socket] = {}

    def get_status(self) -> Json:
        status: Json = json.loads(run_throng("cluster", "status", "--dir", self.directory, "--json"))
        return status

    def list_processes(self, role: str | None = None) -> list[Json]:
        return [process for process in self.get_status()["processes"] if role in (None, process["role"])]

    def find_leader(self) -> Json:
        """The process of the leading coordinator."""

        def find_process() -> Json | None:
            status = self.get_status()
            return next(
                (item for item in status["processes"] if item["url"] == status.get("leader_url", "")), None
            )

        return wait_until(find_process)

    def submit_run(self, scenario: Path, *options: object) -> str:
        return run_throng("submit", scenario, "--cluster", self.url, *options, timeout=None).strip()

    def get_run_status(self, run_url: str) -> Json:
        """Waits for a leader if there is none."""
        runs = wait_until(lambda: self.get_status().get("runs"))
        status: Json = next(run for run in runs if run_url.endswith(run["run"]))
        if status["state"] == "failed":
            raise RuntimeError(f"the run failed: {status['error']}")
        return status

    def wait_for_ticks(self, run_url: str, added_tick_count: int) -> None:
        """Waits until the run has committed `added_tick_count` more ticks, or has finished."""
        expected_count = self.get_run_status(run_url)["committed_tick_count"] + added_tick_count

        def has_advanced() -> bool:
            status = self.get_run_status(run_url)
            return bool(status["committed_tick_count"] >= expected_count or status["state"] == "finished")

        wait_until(has_advanced)

    def wait_for_end(self, run_url: str) -> None:
        wait_until(lambda: self.get_run_status(run_url)["state"] == "finished")

    def wait_for_replication(self) -> None:
        """Waits until every committed record has two reachable copies."""

        def is_replicated() -> bool:
            status = self.get_status()
            return status.get("under_replicated_record_count") == 0 and not status["is_audit_pending"]

        wait_until(is_replicated)

    def kill_processes(self, processes: list[Json]) -> None:
        for process in processes:
            os.kill(process["pid"], signal.SIGKILL)
        wait_until(lambda: not any(is_running(process["pid"]) for process in processes))
        self.reserve_ports()

    def reserve_ports(self) -> None:
        """Keeps other clusters from choosing the ports of killed coordinators, which can still bind them."""
        config_path = self.directory / "cluster.json"
        ports = json.loads(config_path.read_text())["ports"] if config_path.exists() else []
        for port in set(ports) - self.port_reservations.keys():
            reservation = socket.socket()
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                reservation.bind(("127.0.0.1", port))
                self.port_reservations[port] = reservation
            except OSError:
                # Its coordinator is running.
                reservation.close()

    def restart_processes(self, processes: list[Json]) -> None:
        for process in processes:
            with open(process["log"], "ab") as log:
                self.restarted_processes.append(subprocess.Popen(process["command"], stdout=log, stderr=log))


@contextlib.contextmanager
def start_cluster(directory: Path, *options: object) -> Iterator[LocalCluster]:
    cluster = LocalCluster(directory, run_throng("cluster", "up", "--dir", directory, *options).strip())
    try:
        yield cluster
    finally:
        for process in cluster.restarted_processes:
            process.kill()
            process.wait()
        for reservation in cluster.port_reservations.values():
            reservation.close()
        run_throng("cluster", "down", "--dir", directory)


@contextlib.contextmanager
def serve_runs(*runs: object) -> Iterator[str]:
    """Yields the URL of `throng view`."""
    command = make_command("view", *runs, "--until-eof")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as server:
        assert server.stdout is not None
        yield server.stdout.readline().strip()


def add_work_directory_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--work-directory", type=Path, help="where files are written and then removed")


@contextlib.contextmanager
def open_work_directory(arguments: argparse.Namespace) -> Iterator[Path]:
    """Yields a temporary directory under --work-directory."""
    with tempfile.TemporaryDirectory(prefix="throng-benchmark-", dir=arguments.work_directory) as name:
        yield Path(name)


def add_cluster_arguments(parser: argparse.ArgumentParser, default_agent_count: int) -> None:
    """The options of a benchmark that calls open_benchmark_cluster."""
    parser.add_argument("--agents", type=int, default=default_agent_count)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cluster", metavar="URL", help="use this cluster instead of a local one")
    add_work_directory_argument(parser)


@contextlib.contextmanager
def open_benchmark_cluster(arguments: argparse.Namespace) -> Iterator[tuple[str, Path]]:
    """Yields the URL of a cluster and a temporary directory."""
    with open_work_directory(arguments) as directory:
        if arguments.cluster:
            yield arguments.cluster, directory
        else:
            with start_cluster(directory / "cluster", "--nodes", arguments.nodes) as cluster:
                yield cluster.url, directory
