"""What a client was told is stored survives races with deletions, and the loss of a host or of files."""

import os
import shutil
import signal

import pytest
from throng_cli import run_throng, start_cluster, wait_until


@pytest.fixture
def pair(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as started:
        yield started
    shutil.rmtree(started.directory / "etcd")


def test_a_submission_survives_the_loss_of_the_leader_and_of_the_cache(pair, scenario, reference_digests):
    leader = pair.find_leader()
    run = pair.submit_run(scenario, "--rate", 100)
    pair.kill_processes([leader])
    shutil.rmtree(pair.directory / "worlds", ignore_errors=True)
    pair.wait_for_end(run)
    assert run_throng("digest", run) == reference_digests


def test_a_node_that_applies_a_deletion_late_spares_the_next_run(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--threads", 1) as cluster:
        first_run = cluster.submit_run(scenario, "--ticks", 20, "--wait")
        paused_pid = cluster.list_processes("node")[0]["pid"]
        os.kill(paused_pid, signal.SIGSTOP)
        run_throng("cluster", "delete", first_run)
        run_id = cluster.submit_run(scenario, "--ticks", 20, "--wait").rpartition("/")[2]
        os.kill(paused_pid, signal.SIGCONT)
        wait_until(lambda: {path.name for path in cluster.directory.glob("nodes/*/runs/*")} == {run_id})
    with start_cluster(tmp_path / "cluster") as cluster:
        # A fork needs the world file too.
        run_throng("fork", f"{cluster.url}/runs/{run_id}", "--tick", 10, "--close", "north", "--wait")
    shutil.rmtree(cluster.directory / "etcd")


def test_files_that_are_removed_from_a_running_node_are_restored(pair, scenario, reference_run):
    run = pair.submit_run(scenario, "--wait")
    nodes = pair.list_processes("node")
    # The node restores files during the removal, so a directory may not be empty when its turn comes.
    shutil.rmtree(nodes[0]["data_directory"], ignore_errors=True)
    wait_until(lambda: list(pair.directory.glob("nodes/0/runs/*/state-*")))
    pair.wait_for_replication()
    pair.kill_processes([nodes[1]])
    for tick in (0, 150, 300):
        assert run_throng("read", run, "--tick", tick) == run_throng("read", reference_run, "--tick", tick)


def test_resume_restores_the_copies_of_a_finished_run(tmp_path, scenario, reference_run):
    run = tmp_path / "run"
    run_throng("run", scenario, "--output", run, "--nodes", 2, "--threads", 1)
    shutil.rmtree(run / "nodes/0")
    run_throng("run", "--resume", run, "--threads", 1)
    shutil.rmtree(run / "nodes/1")
    for tick in (0, 150, 300):
        assert run_throng("read", run, "--tick", tick) == run_throng("read", reference_run, "--tick", tick)


def test_a_long_scenario_name_is_cut_between_characters(pair, scenario, tmp_path):
    path = tmp_path / "scenario.yaml"
    path.write_text(scenario.read_text().replace("name: venue", "name: a" + "é" * 200), encoding="utf-8")
    assert pair.get_run_status(pair.submit_run(path, "--ticks", 1))["name"] == "a" + "é" * 127
