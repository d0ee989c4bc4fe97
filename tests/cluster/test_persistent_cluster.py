"""`throng cluster`, `throng submit` and the HTTP API."""

import contextlib
import csv
import json
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest
from daemons import start_daemon
from throng_cli import (
    EXIT_BAD_INPUT,
    EXIT_UNAVAILABLE,
    call_throng,
    is_running,
    read_stats,
    run_throng,
    start_cluster,
    wait_until,
)


def fetch_url(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
        return response.read()


def test_live_reads_equal_the_reference(cluster, scenario, reference_run, reference_digests):
    run = cluster.submit_run(scenario, "--split-threshold", 60, "--wait")
    assert run_throng("digest", run) == reference_digests
    for arguments in [
        ["--tick", 0],
        ["--tick", 200, "--box=20,5,-1,70,50,1"],
        ["--tick", 9, "--box=0,0,90,1,1,91"],
    ]:
        assert run_throng("read", run, *arguments) == run_throng("read", reference_run, *arguments)
    assert run_throng("report", run, "--json") == run_throng("report", reference_run, "--json")
    assert json.loads(run_throng("compare", run, reference_run, "--json"))["first_different_tick"] is None
    assert call_throng("read", run, "--tick", 301).returncode == EXIT_BAD_INPUT
    assert call_throng("digest", f"{cluster.url}/runs/0123456789abcdef").returncode == EXIT_BAD_INPUT

    summary = json.loads(fetch_url(f"{run}/summaries?first=300"))[0]
    assert reference_digests.endswith(f",{summary['digest']}\n")
    assert len(json.loads(fetch_url(f"{run}/ticks/300/layout"))["regions"]) > 1
    assert json.loads(fetch_url(f"{run}/catalog"))["exit_ids"] == ["east", "north"]
    cell_counts = memoryview(fetch_url(f"{run}/ticks/0/density.bin")).cast("I")[3::4]
    assert sum(cell_counts) == 1000


def test_every_coordinator_serves_the_status_and_metrics(cluster, scenario):
    run = cluster.submit_run(scenario, "--rate", 2)
    cluster.wait_for_ticks(run, 1)
    assert call_throng("read", run, "--tick", 300).returncode == EXIT_UNAVAILABLE
    assert "committed tick" in run_throng("cluster", "status", "--cluster", cluster.url)
    for coordinator in cluster.list_processes("coordinator"):
        metrics = wait_until(
            lambda url=coordinator["url"]: (
                json.loads(fetch_url(f"{url}/leader"))["leader_url"] and fetch_url(f"{url}/metrics")
            )
        )
        for name in ["committed_tick", "waiting", "under_replicated_records", "node_available_disk_bytes"]:
            assert f"\nthrong_{name}".encode() in metrics


def test_runs_are_queued_cancelled_and_deleted(cluster, scenario, reference_digests):
    first_run = cluster.submit_run(scenario, "--rate", 2)
    # Six nodes compute three runs at a time.
    running_runs = [first_run, *(cluster.submit_run(scenario, "--rate", 2) for _ in range(2))]
    for run in running_runs:
        cluster.wait_for_ticks(run, 1)
    second_run = cluster.submit_run(scenario, "--rate", 2)
    rows = csv.DictReader(run_throng("cluster", "list", "--cluster", cluster.url).splitlines())
    assert [(row["url"], row["state"]) for row in rows][-4:] == [
        *((run, "running") for run in running_runs),
        (second_run, "queued"),
    ]
    assert cluster.get_run_status(second_run)["state"] == "queued"
    run_throng("cluster", "cancel", first_run)
    cluster.wait_for_ticks(second_run, 1)
    # It suspends one of the paced runs.
    unpaced_run = cluster.submit_run(scenario, "--wait")
    for run in (first_run, second_run):
        assert reference_digests.startswith(run_throng("digest", run))
    tick_count = cluster.get_run_status(first_run)["committed_tick_count"]
    run_throng("read", first_run, "--tick", tick_count - 1)
    assert call_throng("read", first_run, "--tick", tick_count).returncode == EXIT_BAD_INPUT
    run_throng("cluster", "delete", first_run)
    assert call_throng("digest", first_run).returncode == EXIT_BAD_INPUT
    assert run_throng("digest", unpaced_run) == reference_digests


def test_down_and_up_keep_the_runs(cluster, scenario, reference_run, reference_digests):
    run = cluster.submit_run(scenario, "--rate", 60, "--split-threshold", 60)
    cluster.wait_for_ticks(run, 50)
    processes = cluster.list_processes()
    assert [process["role"] for process in processes] == ["etcd"] * 3 + ["coordinator"] * 3 + ["node"] * 6
    run_throng("cluster", "down", "--dir", cluster.directory)
    wait_until(lambda: not any(is_running(process["pid"]) for process in processes))
    assert all(process["pid"] is None for process in cluster.list_processes())

    url = run_throng("cluster", "up", "--dir", cluster.directory, "--nodes", 3).strip()
    run = run.replace(cluster.url, url)
    cluster.wait_for_end(run)
    assert run_throng("digest", run) == reference_digests
    assert run_throng("read", run, "--tick", 20) == run_throng("read", reference_run, "--tick", 20)


def test_drained_node_leaves_without_a_rollback(cluster, scenario, reference_run, reference_digests):
    run = cluster.submit_run(scenario, "--rate", 30, "--split-threshold", 40)
    cluster.wait_for_ticks(run, 20)
    run_throng("cluster", "add", "--dir", cluster.directory, "--nodes", 2)
    nodes = cluster.get_status()["nodes"]
    assert len(nodes) == 8
    busiest = max(nodes, key=lambda node: node["region_count"])["id"]
    run_throng("cluster", "drain", "--dir", cluster.directory, "--node", busiest)
    cluster.kill_processes([cluster.list_processes("node")[busiest]])
    cluster.wait_for_end(run)
    assert run_throng("digest", run) == reference_digests
    assert run_throng("read", run, "--tick", 10) == run_throng("read", reference_run, "--tick", 10)
    assert read_stats(run)["recovery_count"] == 0


def test_drain_of_a_dead_node_returns_when_its_records_are_copied(tmp_path, scenario, reference_run):
    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 20, "--split-threshold", 60, "--min-nodes", 3, "--wait")
        nodes = cluster.list_processes("node")
        arguments = ["cluster", "drain", "--dir", cluster.directory, "--node", 0]
        cluster.kill_processes(nodes[:2])
        with pytest.raises(subprocess.TimeoutExpired):
            call_throng(*arguments, timeout=3)
        cluster.restart_processes(nodes[1:2])
        run_throng(*arguments)
        cluster.kill_processes([cluster.list_processes("node")[1]])
        assert run_throng("read", run, "--tick", 10) == run_throng("read", reference_run, "--tick", 10)


def test_the_leader_logs_two_processes_with_one_node_id(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster,
        contextlib.ExitStack() as stack,
    ):
        command = cluster.list_processes("node")[0]["command"]
        start_daemon(
            stack,
            "node",
            "--id",
            0,
            "--host",
            "other-host",
            "--threads",
            1,
            "--data-dir",
            tmp_path / "other",
            "--coordinators",
            command[command.index("--coordinators") + 1],
        )
        logs = [Path(process["log"]) for process in cluster.list_processes("coordinator")]
        wait_until(
            lambda: any("two processes run as node 0: host other-host" in log.read_text() for log in logs)
        )


def test_up_refuses_a_directory_with_other_files(tmp_path):
    (tmp_path / "notes.txt").write_text("keep")
    assert call_throng("cluster", "up", "--dir", tmp_path).returncode == EXIT_BAD_INPUT
    assert call_throng("cluster", "down", "--dir", tmp_path).returncode == EXIT_BAD_INPUT
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


def test_added_nodes_take_load_without_a_rollback(tmp_path):
    run_throng("generate", "city", "--agents", 40_000, "--output", tmp_path / "city")
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = cluster.submit_run(tmp_path / "city/scenario.yaml", "--rate", 40, "--split-threshold", 500)
        cluster.wait_for_ticks(run, 10)
        run_throng("cluster", "add", "--dir", cluster.directory, "--nodes", 2)
        wait_until(lambda: all(node["region_count"] > 0 for node in cluster.get_status()["nodes"]))
        cluster.wait_for_ticks(run, 10)
        assert cluster.get_run_status(run)["counters"]["recovery_count"] == 0
        digests = run_throng("digest", run)
    options = ["--ticks", digests.count("\n") - 2, "--threads", 2, "--digests-only"]
    run_throng("reference", tmp_path / "city/scenario.yaml", *options, "--output", tmp_path / "reference")
    assert run_throng("digest", tmp_path / "reference") == digests


@pytest.mark.parametrize("has_failed_start", [False, True])
def test_a_node_that_is_added_under_a_drained_id_is_live(tmp_path, has_failed_start):
    directory = tmp_path / "cluster"
    with start_cluster(directory, "--nodes", 4, "--threads", 1):
        for node in (0, 3):
            run_throng("cluster", "drain", "--dir", directory, "--node", node)
    shutil.rmtree(directory / "nodes/3")
    with start_cluster(directory, "--nodes", 3) as cluster:
        if has_failed_start:
            # The node exits, because its data directory is a file.
            (directory / "nodes/3").touch()
            assert call_throng("cluster", "add", "--dir", directory, "--nodes", 1).returncode != 0
            assert json.loads((directory / "cluster.json").read_text())["node_count"] == 4
            (directory / "nodes/3").unlink()
            run_throng("cluster", "up", "--dir", directory)
        else:
            run_throng("cluster", "add", "--dir", directory, "--nodes", 1)
        wait_until(lambda: cluster.get_status().get("drained_nodes") == [0])
        wait_until(lambda: [node["state"] for node in cluster.get_status().get("nodes", [])][3:] == ["live"])
