"""Zones, the handover after SIGTERM, and the removal of surplus copies, with real processes."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import urllib.request

import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng, is_running, run_throng, start_cluster, wait_until


@pytest.fixture(scope="module")
def long_digests(long_scenario, tmp_path_factory):
    directory = tmp_path_factory.mktemp("long-reference") / "run"
    run_throng("reference", long_scenario, "--digests-only", "--output", directory, "--threads", 2)
    return run_throng("digest", directory)


def list_repair_segments(cluster):
    return list(cluster.directory.glob("nodes/*/runs/*/*-repair-*.segment"))


def read_coordinator_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("logs/coordinator-*.log"))


def test_the_loss_of_one_zone_of_three_recomputes_nothing(tmp_path, long_scenario, long_digests):
    with start_cluster(tmp_path / "cluster", "--nodes", 9, "--zones", 3, "--threads", 1) as cluster:
        zones = {node["id"]: node["zone"] for node in cluster.get_status()["nodes"]}
        assert zones == {node: f"zone-{node % 3}" for node in range(9)}
        assert "zone-2" in run_throng("cluster", "status", "--cluster", cluster.url)
        run = cluster.submit_run(long_scenario, "--split-threshold", 20, "--rate", 100)
        cluster.wait_for_ticks(run, 100)
        with urllib.request.urlopen(f"{run}/ticks/0/layout") as response:
            regions = json.load(response)["regions"]
        assert all(zones[region["owner"]] != zones[region["replica"]] for region in regions)
        curve = [zone for zone, _ in itertools.groupby(zones[region["owner"]] for region in regions)]
        # On an overloaded machine, a zone may join after the first map.
        assert len(set(curve)) == len(curve) >= 2

        cluster.kill_processes([node for node in cluster.list_processes("node") if node["zone"] == "zone-1"])
        cluster.wait_for_end(run)
        assert run_throng("digest", run) == long_digests
        cluster.wait_for_replication()
    shutil.rmtree(cluster.directory / "etcd")
    assert "recomputing" not in read_coordinator_logs(cluster)
    assert not list(cluster.directory.glob("nodes/*/runs/*/refill-*"))


def test_the_zone_count_is_checked_and_kept(tmp_path):
    directory = tmp_path / "cluster"
    result = call_throng("cluster", "up", "--dir", directory, "--nodes", 4, "--hosts", 2, "--zones", 3)
    assert (result.returncode, "--zones 3" in result.stderr) == (EXIT_BAD_INPUT, True)
    with start_cluster(directory, "--nodes", 2, "--threads", 1) as cluster:
        assert [node["zone"] for node in cluster.get_status()["nodes"]] == [None, None]
        result = call_throng("cluster", "up", "--dir", directory, "--zones", 2)
        assert (result.returncode, "cluster down" in result.stderr) == (EXIT_BAD_INPUT, True)
    with start_cluster(directory, "--zones", 2) as cluster:
        run_throng("cluster", "add", "--dir", directory, "--nodes", 1)
        assert [node["zone"] for node in cluster.get_status()["nodes"]] == ["zone-0", "zone-1", "zone-0"]
    shutil.rmtree(directory / "etcd")


def test_sigterm_loses_no_copy_and_causes_no_recovery(tmp_path, long_scenario, long_digests):
    with start_cluster(tmp_path / "cluster", "--nodes", 5, "--threads", 1) as cluster:
        run = cluster.submit_run(long_scenario, "--split-threshold", 20, "--rate", 100)
        cluster.wait_for_ticks(run, 100)
        expected_rows = run_throng("read", run, "--tick", 50)
        # The first two nodes hold each other's replicas.
        leaving_nodes = cluster.list_processes("node")[:2]
        for node in leaving_nodes:
            os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: not any(is_running(node["pid"]) for node in leaving_nodes))
        assert run_throng("read", run, "--tick", 50) == expected_rows
        cluster.wait_for_end(run)
        assert run_throng("digest", run) == long_digests
    shutil.rmtree(cluster.directory / "etcd")
    log = read_coordinator_logs(cluster)
    for node in leaving_nodes:
        assert f"node {node['id']} may exit" in log
        # An overloaded machine may cause a recovery for a timeout, but never for a closed connection.
        assert f": node {node['id']}: the connection to it was lost" not in log
    assert "recomputing" not in log
    assert not list(cluster.directory.glob("nodes/*/runs/*/refill-*"))


def test_surplus_copies_are_removed_after_a_restart(cluster, scenario, reference_run):
    run = cluster.submit_run(scenario, "--split-threshold", 20, "--wait")
    node = cluster.list_processes("node")[0]
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not is_running(node["pid"]))
    assert list_repair_segments(cluster)
    cluster.restart_processes([node])
    wait_until(lambda: not list_repair_segments(cluster))
    cluster.wait_for_replication()
    assert run_throng("read", run, "--tick", 100) == run_throng("read", reference_run, "--tick", 100)


def test_a_node_without_a_leader_exits_with_status_0(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        command = cluster.list_processes("node")[0]["command"]
    shutil.rmtree(cluster.directory / "etcd")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as node:
        try:
            assert "listens at" in node.stdout.readline()
            node.terminate()
            assert node.wait(60) == 0
        finally:
            node.kill()


def test_a_node_without_a_target_exits_with_status_3(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        cluster.submit_run(scenario, "--wait")
        nodes = cluster.list_processes("node")
        cluster.kill_processes(nodes)
        command = [*nodes[0]["command"], "--drain-timeout", "1"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as node:
            try:
                assert "listens at" in node.stdout.readline()
                node.terminate()
                assert "may have the only copies" in node.communicate(timeout=60)[0]
                assert node.returncode == 3
            finally:
                node.kill()
    shutil.rmtree(cluster.directory / "etcd")
