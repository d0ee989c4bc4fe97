"""The status after a start of all coordinators, while nodes of two hosts are down."""

import subprocess

from throng_cli import (
    EXIT_BAD_INPUT,
    EXIT_UNAVAILABLE,
    call_throng,
    make_command,
    run_throng,
    start_cluster,
    wait_until,
)


def is_unreachable(cluster, node_id):
    nodes = cluster.get_status().get("nodes", [])
    return any(node["id"] == node_id and node["state"] == "unreachable" for node in nodes)


def test_the_status_is_unconfirmed_until_a_missing_node_is_declared_lost(
    tmp_path, scenario, reference_digests
):
    with start_cluster(tmp_path / "cluster", "--nodes", 4, "--hosts", 4, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--wait")
        for node in cluster.list_processes("node")[2:]:
            cluster.kill_processes([node])
            wait_until(lambda node=node: is_unreachable(cluster, node["id"]))
            cluster.wait_for_replication()
        coordinators = cluster.list_processes("coordinator")
        cluster.kill_processes(coordinators)
        cluster.restart_processes(coordinators)
        wait_until(lambda: cluster.get_status().get("awaited_nodes") == [2, 3])
        assert not cluster.get_status()["is_confirmed"]
        assert "nodes 2, 3 have not answered" in run_throng("cluster", "status", "--cluster", cluster.url)
        assert run_throng("digest", run) == reference_digests

        run_throng("cluster", "drain", "--cluster", cluster.url, "--node", 2, "--lost")
        wait_until(lambda: cluster.get_status().get("is_confirmed"))


def test_the_download_of_an_unfinished_run_waits_for_a_confirmed_status(tmp_path, long_scenario):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = cluster.submit_run(long_scenario, "--rate", 2)
        cluster.wait_for_ticks(run, 3)
        run_throng("cluster", "cancel", run)
        run_throng("cluster", "add", "--dir", cluster.directory, "--nodes", 2)
        # This returns once etcd has stored the IDs of the nodes.
        run_throng("cluster", "recover", "--cluster", cluster.url)
        late_nodes, coordinators = cluster.list_processes("node")[2:], cluster.list_processes("coordinator")
        cluster.kill_processes(coordinators + late_nodes)
        cluster.restart_processes(coordinators)
        wait_until(lambda: cluster.get_status().get("awaited_nodes") == [2, 3])
        # The awaited nodes may hold further ticks, so the run has no end yet.
        late_commands = [("read", run, "--tick", 1000), ("fork", run, "--tick", 1000)]
        whole_run_commands = [("digest", run), ("stats", run), ("report", run), ("compare", run, run)]
        whole_run_commands.append(("export", run, "--format", "csv", "--output", tmp_path / "export.csv"))
        for arguments in late_commands + whole_run_commands:
            result = call_throng(*arguments)
            assert result.returncode == EXIT_UNAVAILABLE, (arguments, result.stderr)
        command = make_command("cluster", "download", run, "--output", tmp_path / "download")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as download:
            assert any("the status is unconfirmed" in line for line in download.stderr)
            cluster.restart_processes(late_nodes)
            _, log = download.communicate()
        assert download.returncode == 0, log
        assert run_throng("digest", tmp_path / "download") == run_throng("digest", run)
        for arguments in late_commands:
            result = call_throng(*arguments)
            assert result.returncode == EXIT_BAD_INPUT, (arguments, result.stderr)
