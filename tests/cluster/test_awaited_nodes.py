"""The status after a start of all coordinators, while nodes of two hosts are down."""

from throng_cli import run_throng, start_cluster, wait_until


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
