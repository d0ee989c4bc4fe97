import json
import os
import re
import shutil
import signal
import urllib.request

import pytest
from throng_cli import call_throng, is_running, list_children, run_throng, serve_runs, wait_until


def measure_stored_bytes(run):
    return sum(segment.stat().st_size for segment in run.rglob("*.segment"))


def fetch_bytes(url):
    with urllib.request.urlopen(url) as response:
        return response.read()


def read_progress(directory):
    with serve_runs(directory) as url:
        return json.loads(fetch_bytes(url + "runs/a"))


def export_ticks(run, directory):
    path = directory / "export.csv"
    run_throng("export", run, "--format", "csv", "--from", 40, "--to", 130, "--every", 3, "--output", path)
    return path.read_text()


def test_retention_frees_the_space_of_old_ticks(long_scenario, tmp_path):
    # A segment ends where a node receives a request to thin, so a short run's size depends on timing.
    whole, thinned = tmp_path / "whole", tmp_path / "thinned"
    run_throng("run", long_scenario, "--output", whole)
    run_throng("run", long_scenario, "--output", thinned, "--retain-ticks", 20, "--rate", 100)
    assert measure_stored_bytes(thinned) < 0.6 * measure_stored_bytes(whole)


def test_retention_thins_old_ticks_and_keeps_reports_and_forks(scenario, tmp_path):
    whole, thinned, fork, closed = (tmp_path / name for name in ("whole", "thinned", "fork", "closed"))
    run_throng("run", scenario, "--output", whole)
    run_throng("run", scenario, "--output", thinned, "--retain-ticks", 20, "--rate", 200)
    assert run_throng("digest", thinned) == run_throng("digest", whole)
    thinned_report, whole_report = (
        json.loads(run_throng("report", run, "--json")) for run in (thinned, whole)
    )
    for key in ("ticks", "evacuation_time", "remaining_count", "exits", "doors"):
        assert thinned_report[key] == whole_report[key]
    assert (thinned_report["density_interval"], whole_report["density_interval"]) == (5, 1)
    comparison = json.loads(run_throng("compare", whole, thinned, "--json"))
    for key in ("peak_density", "congested_time", "congested_person_seconds"):
        assert comparison[key]["difference"] == 0
    assert read_progress(thinned)["thinned_tick_count"] >= 150
    for tick in (0, 1, 100, 101, 149, 287):
        assert run_throng("read", thinned, "--tick", tick) == run_throng("read", whole, "--tick", tick)
    assert export_ticks(thinned, tmp_path) == export_ticks(whole, tmp_path)

    run_throng("fork", thinned, "--tick", 100, "--close", "north", "--output", fork)
    run_throng("reference", scenario, "--output", closed, "--close", "north@10")
    assert run_throng("digest", fork) == run_throng("digest", closed)
    thinned_comparison, whole_comparison = (
        json.loads(run_throng("compare", *runs, "--json")) for runs in ((thinned, fork), (whole, closed))
    )
    assert thinned_comparison["first_different_tick"] == whole_comparison["first_different_tick"] > 100
    assert thinned_comparison["first_difference"] is None
    assert "first differ at tick" in run_throng("compare", thinned, fork)
    assert run_throng("read", fork, "--tick", 50) == run_throng("read", closed, "--tick", 50)

    run_throng("fork", thinned, "--tick", 73, "--close", "north@10", "--output", tmp_path / "thinned-fork")
    assert run_throng("digest", tmp_path / "thinned-fork") == run_throng("digest", closed)


@pytest.mark.parametrize("command", [["run"], ["run", "--retain-ticks", 20], ["reference"]])
def test_the_disk_estimate_bounds_the_stored_bytes(scenario, tmp_path, command):
    result = call_throng(*command, scenario, "--ticks", 280, "--output", tmp_path / "run")
    assert result.returncode == 0
    estimated_bytes = 1e6 * float(re.search(r"disk: up to ([0-9.]+) MB for 280 ticks", result.stderr)[1])
    assert estimated_bytes / 10 < measure_stored_bytes(tmp_path / "run") < estimated_bytes


def test_every_kind_of_fork_and_an_early_resume_keep_the_retention(cluster, scenario, tmp_path):
    parent = cluster.submit_run(scenario, "--retain-ticks", 20, "--wait")
    fork_options = ("--tick", 100, "--close", "north")
    run_throng("fork", parent, *fork_options, "--output", tmp_path / "fork")
    run_throng("run", scenario, "--retain-ticks", 20, "--output", tmp_path / "resumed")
    run_throng("fork", tmp_path / "resumed", *fork_options, "--output", tmp_path / "resumed-fork")
    for name in ("resumed", "resumed-fork"):
        # As if it had been stopped before its first commit.
        shutil.rmtree(tmp_path / name / "nodes")
        for file_name in ("finished", "options.json"):
            (tmp_path / name / file_name).unlink()
    run_throng("run", "--resume", tmp_path / "resumed")
    run_throng("run", "--resume", tmp_path / "resumed-fork")
    for name in ("fork", "resumed", "resumed-fork"):
        assert read_progress(tmp_path / name)["thinned_tick_count"] >= 150


def test_a_cluster_recomputes_thinned_ticks_for_reads_and_forks(cluster, scenario, tmp_path):
    whole = cluster.submit_run(scenario, "--wait")
    thinned = cluster.submit_run(scenario, "--retain-ticks", 20, "--wait")
    assert json.loads(fetch_bytes(thinned))["thinned_tick_count"] >= 150
    for route in ("133/entities.bin", "61/entities.bin?box=0,0,0,900000,900000,1", "70/density.bin"):
        assert fetch_bytes(f"{thinned}/ticks/{route}") == fetch_bytes(f"{whole}/ticks/{route}") != b""
    assert fetch_bytes(f"{thinned}/ticks/61/difference.bin?other={whole[-16:]}")[:8] == bytes(8)
    assert export_ticks(thinned, tmp_path) == export_ticks(whole, tmp_path)

    closed = tmp_path / "closed"
    run_throng("reference", scenario, "--output", closed, "--close", "north@10.7")
    fork = run_throng("fork", thinned, "--tick", 107, "--close", "north", "--wait").strip()
    assert run_throng("digest", fork) == run_throng("digest", closed)
    assert run_throng("read", fork, "--tick", 120) == run_throng("read", closed, "--tick", 120)


def test_the_leader_recomputes_each_runs_thinned_ticks_in_a_process_of_its_own(cluster, scenario):
    runs = [cluster.submit_run(scenario, "--retain-ticks", 20, "--wait") for _ in range(2)]

    def list_replay_processes():
        coordinators = cluster.list_processes("coordinator")
        return [pid for coordinator in coordinators for pid in list_children(coordinator["pid"])]

    expected = fetch_bytes(f"{runs[0]}/ticks/33/entities.bin")
    (first_pid,) = list_replay_processes()
    os.kill(first_pid, signal.SIGKILL)
    wait_until(lambda: not is_running(first_pid))
    assert [fetch_bytes(f"{run}/ticks/33/entities.bin") for run in runs] == [expected, expected]
    pids = list_replay_processes()
    assert len(pids) == 2
    cluster.kill_processes(cluster.list_processes("coordinator"))
    wait_until(lambda: not any(is_running(pid) for pid in pids))


def test_a_hung_recomputation_does_not_block_the_thinned_reads_of_another_run(cluster, scenario):
    runs = [cluster.submit_run(scenario, "--retain-ticks", 20, "--wait") for _ in range(2)]
    expected = fetch_bytes(f"{runs[0]}/ticks/33/entities.bin")
    leader = cluster.find_leader()
    (pid,) = list_children(leader["pid"])
    os.kill(pid, signal.SIGSTOP)
    try:
        # More requests than any queue has handlers.
        for route in ["34/entities.bin", f"34/difference.bin?other={runs[1][-16:]}"] * 4:
            with pytest.raises(TimeoutError):
                urllib.request.urlopen(f"{runs[0]}/ticks/{route}", timeout=0.3)
        assert fetch_bytes(f"{runs[1]}/ticks/33/entities.bin") == expected
        assert fetch_bytes(f"{runs[1]}/catalog")
        assert is_running(pid)
    finally:
        os.kill(pid, signal.SIGKILL)
