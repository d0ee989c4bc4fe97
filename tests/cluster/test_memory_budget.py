"""`throng node --memory-budget`."""

from throng_cli import run_throng, wait_until


def test_a_run_beyond_the_budget_fails_and_leaves_the_nodes_in_service(cluster, scenario, reference_digests):
    finished_run = cluster.submit_run(scenario, "--wait")
    nodes = cluster.list_processes("node")
    cluster.kill_processes(nodes)
    cluster.restart_processes(
        [node | {"command": [*node["command"], "--memory-budget", "1"]} for node in nodes]
    )
    run = cluster.submit_run(scenario, "--seed", 2)

    def find_failed_run():
        runs = cluster.get_status().get("runs", [])
        return next(
            (entry for entry in runs if run.endswith(entry["run"]) and entry["state"] == "failed"), None
        )

    assert "its --memory-budget is 1 MB" in wait_until(find_failed_run)["error"]
    wait_until(
        lambda: [node["state"] for node in cluster.get_status().get("nodes", [])] == ["live"] * len(nodes)
    )
    assert run_throng("digest", finished_run) == reference_digests
