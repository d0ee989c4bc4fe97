"""`throng run` and `throng run --resume`."""

import contextlib
import csv
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from throng_cli import (
    EXIT_BAD_INPUT,
    call_throng,
    is_running,
    list_children,
    make_command,
    read_stats,
    run_throng,
    wait_until,
)

SMALL_REGIONS = ["--split-threshold", 60]


class BackgroundRun:
    def __init__(self, process):
        self.process = process
        self.url = next(match[0] for line in process.stderr if (match := re.search(r"http://\S+", line)))

    def wait_for_digests(self, tick_count):
        """Returns the output of `digest` once it has `tick_count` ticks."""

        def read_digests():
            assert self.process.poll() is None, self.process.stderr.read()
            digests = call_throng("digest", self.url).stdout
            return digests if digests.count("\n") > tick_count else None

        return wait_until(read_digests)

    def wait_for_log_line(self, pattern):
        lines = []
        for line in self.process.stderr:
            if re.search(pattern, line):
                return line
            lines.append(line)
        pytest.fail(f"the run exited without a log line that matches {pattern!r}:\n{''.join(lines)}")

    def find_children(self, role):
        return [pid for pid, command in list_children(self.process.pid).items() if role in command[:2]]

    def wait_for_exit(self):
        """Fails after 120 s in which the run neither commits a tick nor exits."""
        tick_count, deadline = 0, time.monotonic() + 120
        while True:
            try:
                self.errors = self.process.communicate(timeout=10)[1]
                return self.process.returncode
            except subprocess.TimeoutExpired:
                if (count := self.count_committed_ticks()) > tick_count:
                    tick_count, deadline = count, time.monotonic() + 120
                elif time.monotonic() > deadline:
                    raise

    def count_committed_ticks(self):
        """Zero if the run does not answer."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            return call_throng("digest", self.url, timeout=10).stdout.count("\n")
        return 0


@contextlib.contextmanager
def start_run(*arguments, rate=60):
    command = make_command("run", *arguments, "--rate", rate, *SMALL_REGIONS)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield BackgroundRun(process)
        finally:
            process.kill()


@pytest.fixture(scope="session")
def long_reference_run(long_scenario):
    directory = long_scenario.with_name("reference")
    run_throng("reference", long_scenario, "--output", directory, "--threads", 2)
    return directory


@pytest.fixture(scope="session")
def long_digests(long_reference_run):
    digests = run_throng("digest", long_reference_run)
    assert digests.splitlines()[-1].startswith("1200,")
    return digests


@pytest.fixture
def output(tmp_path):
    return tmp_path / "run with spaces, and a comma"


@pytest.mark.parametrize(
    "options",
    [
        [],
        ["--nodes", 3, "--threads", 4, "--split-threshold", 200],
        ["--nodes", 8, "--hosts", 2, "--threads", 1, "--split-threshold", 12, "--merge-threshold", 4],
        ["--nodes", 5, "--threads", 2, *SMALL_REGIONS, "--change-epoch-every-tick"],
    ],
    ids=["defaults", "threads", "tiny-regions", "epoch-every-tick"],
)
def test_digests_equal_the_reference(scenario, reference_digests, output, options):
    run_throng("run", scenario, "--output", output, *options)
    assert run_throng("digest", output) == reference_digests
    assert read_stats(output)["recovery_count"] == 0
    assert not (output / "etcd").exists()


def test_regions_counts_ghosts_with_the_world_and_lists_regions_without_it(tmp_path, output):
    floor = "POLYGON ((0 0, 12 0, 12 12, 0 12, 0 0))"
    corner = "POLYGON ((0 0, 1 0, 1 1, 0 1, 0 0))"
    levels = [f"floor-{index}" for index in range(6)]
    tower = {
        "levels": [
            {"id": level, "elevation": 2.5 * index, "walkable": floor} for index, level in enumerate(levels)
        ],
        "exits": [{"id": f"exit-{level}", "level": level, "area": corner} for level in levels],
        "groups": [{"id": f"group-{level}", "level": level, "area": floor, "count": 40} for level in levels],
    }
    (tmp_path / "tower.json").write_text(json.dumps(tower))
    run_throng(
        "run",
        tmp_path / "tower.json",
        "--output",
        output,
        "--ticks",
        2,
        "--nodes",
        3,
        "--split-threshold",
        50,
    )

    def sum_column(name):
        return sum(
            int(row[name]) for row in csv.DictReader(run_throng("regions", output, "--tick", 0).splitlines())
        )

    # No connector joins the floors, so they exchange nothing.
    assert (sum_column("agent_count"), sum_column("ghost_count")) == (240, 0)
    assert read_stats(output)["ghost_count"] == 0
    (output / "world.bin").unlink()
    assert sum_column("agent_count") == 240
    assert "within 3 m" in call_throng("regions", output, "--tick", 0).stderr


def test_reads_across_region_borders_equal_the_reference(scenario, reference_run, output):
    run_throng("run", scenario, "--output", output, "--nodes", 4, "--hosts", 2, *SMALL_REGIONS)
    regions = list(csv.DictReader(run_throng("regions", output, "--tick", 150).splitlines()))
    assert len({region["node"] for region in regions}) > 1
    assert all(region["host"] != region["replica_host"] for region in regions)
    assert read_stats(output)["split_count"] > 0
    for tick in [0, 1, 129, 300]:
        for box in [[], ["--box=20.5,5,-1,70.25,50,1"], ["--box=25,8,1,40,16,5"]]:
            expected = run_throng("read", reference_run, "--tick", tick, *box)
            assert run_throng("read", output, "--tick", tick, *box) == expected
    assert call_throng("read", output, "--tick", 301).returncode == EXIT_BAD_INPUT


@pytest.mark.parametrize("removed_host", [0, 1])
def test_either_host_alone_has_every_tick(scenario, reference_run, reference_digests, output, removed_host):
    run_throng("run", scenario, "--output", output, "--nodes", 4, "--hosts", 2, *SMALL_REGIONS)
    for node in [removed_host, removed_host + 2]:
        shutil.rmtree(output / "nodes" / str(node))
    assert run_throng("digest", output) == reference_digests
    assert run_throng("read", output, "--tick", 300) == run_throng("read", reference_run, "--tick", 300)


@pytest.mark.parametrize(("role", "node_count"), [("node", 2), ("node", 5), ("coordinator", 3), ("etcd", 3)])
def test_run_survives_a_killed_process(long_scenario, long_digests, output, role, node_count):
    with start_run(long_scenario, "--output", output, "--nodes", node_count) as run:
        run.wait_for_digests(60)
        os.kill(run.find_children(role)[0], signal.SIGKILL)
        assert run.wait_for_exit() == 0, run.errors
    assert run_throng("digest", output) == long_digests
    assert role != "node" or read_stats(output)["recovery_count"] > 0


@pytest.mark.parametrize("node_count", [2, 3])
def test_run_survives_a_node_that_gets_sigterm(long_scenario, long_digests, output, node_count):
    with start_run(long_scenario, "--output", output, "--nodes", node_count) as run:
        run.wait_for_digests(60)
        os.kill(run.find_children("node")[0], signal.SIGTERM)
        assert run.wait_for_exit() == 0, run.errors
    assert run_throng("digest", output) == long_digests
    assert any("leaving within" in path.read_text() for path in output.glob("logs/node-*.log"))


def test_nodes_that_all_get_sigterm_do_not_wait_for_a_target(long_scenario, long_digests, output):
    with start_run(long_scenario, "--output", output, "--nodes", 2) as run:
        run.wait_for_digests(60)
        for pid in run.find_children("node"):
            os.kill(pid, signal.SIGTERM)
        assert run.wait_for_exit() == 0, run.errors
    assert run_throng("digest", output) == long_digests
    logs = "".join(path.read_text() for path in output.glob("logs/node-*.log"))
    assert logs.count("leaving within") == 2
    assert "--drain-timeout has passed" not in logs


def test_run_ends_when_its_directory_is_moved(long_scenario, long_digests, output):
    with start_run(long_scenario, "--output", output, rate=5) as run:
        run.wait_for_digests(5)
        moved = output.rename(output.with_name("moved"))
        # As if another run had taken the path.
        (output / "locks").mkdir(parents=True, exist_ok=True)
        assert run.wait_for_exit() == 1
    assert "was moved or removed" in run.errors
    assert (output / "locks").exists()
    run_throng("run", "--resume", moved)
    assert run_throng("digest", moved) == long_digests


@pytest.mark.parametrize(
    ("stop_signal", "node_count"), [(signal.SIGKILL, 2), (signal.SIGKILL, 7), (signal.SIGINT, None)]
)
def test_stopped_run_resumes_after_a_move(
    long_scenario, long_reference_run, long_digests, output, stop_signal, node_count
):
    with start_run(long_scenario, "--output", output, "--nodes", 5) as run:
        reported_digests = run.wait_for_digests(100)
        children = list_children(run.process.pid)
        run.process.send_signal(stop_signal)
        assert run.wait_for_exit() == -stop_signal
    assert len(children) == 7
    wait_until(lambda: not any(map(is_running, children)))
    moved = output.rename(output.with_name("moved"))
    stored_digests = run_throng("digest", moved)
    assert stored_digests.startswith(reported_digests)
    assert stored_digests != long_digests

    run_throng("run", "--resume", moved, *(["--nodes", node_count] if node_count else []))
    assert run_throng("digest", moved) == long_digests
    for tick in [50, 300, 1200]:
        assert run_throng("read", moved, "--tick", tick) == run_throng(
            "read", long_reference_run, "--tick", tick
        )


def test_cancelled_run_resumes(long_scenario, long_digests, output):
    with start_run(long_scenario, "--output", output, "--nodes", 2) as run:
        run.wait_for_digests(10)
        run_throng("cluster", "cancel", run.url)
        assert run.wait_for_exit() == 1
        assert "cancelled" in run.errors
    assert not list(output.rglob("tombstones"))
    run_throng("run", "--resume", output)
    assert run_throng("digest", output) == long_digests


def test_running_or_finished_run_is_never_overwritten(long_scenario, long_digests, output):
    with start_run(long_scenario, "--output", output) as run:
        run.wait_for_digests(1)
        run.process.send_signal(signal.SIGSTOP)
        assert call_throng("run", "--resume", output).returncode == EXIT_BAD_INPUT
        run.process.send_signal(signal.SIGCONT)
        assert run.wait_for_exit() == 0, run.errors
    assert call_throng("run", long_scenario, "--output", output, "--seed", 1).returncode == EXIT_BAD_INPUT
    run_throng("run", "--resume", output)
    assert run_throng("digest", output) == long_digests


def test_a_crash_is_logged_although_the_run_survives_it(long_scenario, output, find_crashes):
    with start_run(long_scenario, "--output", output) as run:
        run.wait_for_digests(1)
        os.kill(run.find_children("coordinator")[0], signal.SIGABRT)
        run.wait_for_log_line("restarting: coordinator")
        run.wait_for_digests(30)
    assert [crash.rpartition(": ")[2] for crash in find_crashes()] == ["[critical] ended by SIGABRT"]


def test_the_cluster_of_a_run_refuses_runs_that_it_would_lose(scenario, output, tmp_path):
    with start_run(scenario, "--output", output, rate=1) as run:
        run.wait_for_digests(1)
        fork = ("fork", run.url, "--tick", 0, "--close", "north")
        for command in (fork, ("submit", scenario, "--cluster", run.url.partition("/runs/")[0])):
            result = call_throng(*command)
            assert (result.returncode, "--output DIR" in result.stderr) == (EXIT_BAD_INPUT, True)
        run_throng(*fork, "--output", tmp_path / "fork")


def test_nodes_load_no_gis_library(long_scenario, output):
    with start_run(long_scenario, "--output", output) as run:
        run.wait_for_digests(1)
        maps = Path(f"/proc/{run.find_children('node')[0]}/maps").read_text()
    assert "libc.so" in maps
    assert not re.search("libGeographicLib|libgeos", maps)


@pytest.mark.parametrize(
    "options",
    [
        ["--nodes", 1],
        ["--nodes", 2, "--hosts", 3],
        ["--hosts", 1],
        ["--threads", 0],
        ["--rate", -1],
        ["--rate", "nan"],
        ["--split-threshold", 10, "--merge-threshold", 10],
        ["--close", "absent"],
        ["--resume", "."],
    ],
)
def test_bad_options_leave_no_directory(scenario, output, options):
    assert call_throng("run", scenario, "--output", output, *options).returncode == EXIT_BAD_INPUT
    assert not output.exists()


def test_run_halts_on_a_full_disk_and_continues(long_scenario, long_digests, tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300M", "tmpfs", tmp_path]).returncode != 0:
        pytest.skip("mounting a small file system requires root")
    try:
        with start_run(long_scenario, "--output", tmp_path / "run") as run:
            run.wait_for_digests(30)
            # If etcd exits too, its restart frees preallocated files, and the run goes on in that space.
            while True:
                with pytest.raises(OSError, match="No space"), (tmp_path / "filler").open("ab") as filler:
                    filler.write(bytes(300 << 20))
                if not run.wait_for_log_line("disk .* is full|No space left|^tick ").startswith("tick "):
                    break
            (tmp_path / "filler").unlink()
            assert run.wait_for_exit() == 0, run.errors
        assert run_throng("digest", tmp_path / "run") == long_digests
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
