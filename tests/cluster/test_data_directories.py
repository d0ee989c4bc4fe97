"""The data directories of nodes: retired ones, and what a deletion removes."""

import shutil
from pathlib import Path

from throng_cli import run_throng, start_cluster, wait_until


def test_deletion_keeps_files_that_throng_did_not_write(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        directory = cluster.directory / "nodes/0/files"
        foreign_paths = [directory / name for name in ("reports/1.txt", "notes.bin", "0" * 32 + ".txt")]
        for path in foreign_paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text("keep")
        run = cluster.submit_run(scenario, "--ticks", 5, "--wait")
        wait_until(lambda: len(list(directory.glob("*.bin"))) == 3)
        run_throng("cluster", "delete", run)
        wait_until(lambda: len(list(directory.glob("*.bin"))) <= 1)
    assert [path.read_text() for path in foreign_paths] == ["keep"] * 3


def test_deletion_removes_the_run_from_retired_directories(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", "--nodes", 4, "--threads", 1) as cluster:
        options = ["--ticks", 5, "--split-threshold", 60, "--min-nodes", 4, "--wait"]
        run_id = cluster.submit_run(scenario, *options).rpartition("/")[2]
    assert list(cluster.directory.glob(f"nodes/[23]/runs/{run_id}/*"))
    with start_cluster(tmp_path / "cluster", "--nodes", 2) as cluster:
        run_throng("cluster", "delete", f"{cluster.url}/runs/{run_id}")
        paths = [cluster.directory / f"nodes/{node}/runs/{run_id}" for node in range(4)]
        wait_until(lambda: not any(path.exists() for path in paths))
        wait_until(lambda: not list(cluster.directory.glob("nodes/*/files/*.bin")))


def test_a_retired_directory_that_gets_a_node_again_has_no_other_server(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--threads", 1):
        pass
    with start_cluster(tmp_path / "cluster", "--nodes", 2) as cluster:
        run_throng("cluster", "add", "--dir", cluster.directory, "--nodes", 1)
        commands = [
            Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")
            for node in cluster.list_processes("node")
        ]
        directory = str((cluster.directory / "nodes/2").resolve())
        assert [directory in command for command in commands] == [False, False, True]


def test_a_recovery_awaits_no_node_that_was_retired_before_the_first_run(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", "--nodes", 4, "--threads", 1) as cluster:
        # This returns once etcd has stored the IDs of the nodes.
        run_throng("cluster", "recover", "--cluster", cluster.url)
    with start_cluster(tmp_path / "cluster", "--nodes", 2) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 5, "--wait")
        run_throng("cluster", "recover", "--cluster", cluster.url)
        run_throng("cluster", "delete", run)
        wait_until(lambda: not list(cluster.directory.glob("nodes/*/runs/*")))


def test_the_drains_of_retired_nodes_leave_a_whole_copy_on_both_others(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", "--nodes", 4, "--threads", 1) as cluster:
        options = ["--ticks", 5, "--split-threshold", 60, "--min-nodes", 4, "--wait"]
        run_id = cluster.submit_run(scenario, *options).rpartition("/")[2]
        expected = run_throng("read", f"{cluster.url}/runs/{run_id}", "--tick", 5)
    with start_cluster(tmp_path / "cluster", "--nodes", 2) as cluster:
        for node in (2, 3):
            run_throng("cluster", "drain", "--dir", cluster.directory, "--node", node)
    # A run directory recomputes nothing, so it shows what a node has.
    directory = tmp_path / "copy"
    with start_cluster(tmp_path / "cluster") as cluster:
        run_throng("cluster", "download", f"{cluster.url}/runs/{run_id}", "--output", directory)
    for node in (0, 1):
        shutil.rmtree(directory / "nodes")
        shutil.copytree(cluster.directory / f"nodes/{node}", directory / "nodes/0")
        assert run_throng("read", directory, "--tick", 5) == expected
