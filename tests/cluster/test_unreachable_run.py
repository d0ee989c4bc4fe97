"""`cluster list` while a run is unreachable."""

import shutil
from pathlib import Path

from throng_cli import EXIT_UNAVAILABLE, call_throng, run_throng, start_cluster

SCENARIO = Path(__file__).parent / "venue.yaml"


def test_an_unreachable_run_does_not_prevent_the_list(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        cluster.submit_run(SCENARIO, "--ticks", 5, "--wait")
        expected_list = run_throng("cluster", "list", "--cluster", cluster.url)
    for name in ("nodes", "coordinators"):
        shutil.rmtree(cluster.directory / name)
    with start_cluster(tmp_path / "cluster") as cluster:
        assert run_throng("cluster", "list", "--cluster", cluster.url) == expected_list


def test_the_list_fails_after_one_timeout_while_no_node_has_registered(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        for _ in range(2):
            cluster.submit_run(SCENARIO, "--ticks", 5, "--wait")
        coordinators = cluster.list_processes("coordinator")
        cluster.kill_processes(coordinators + cluster.list_processes("node"))
        cluster.restart_processes(coordinators)
        cluster.find_leader()
        result = call_throng("cluster", "list", "--cluster", cluster.url)
        assert (result.returncode, result.stdout) == (EXIT_UNAVAILABLE, "")
        assert "no node has registered" in result.stderr
