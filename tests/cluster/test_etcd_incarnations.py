"""A local cluster whose etcd is recovered, restored or replaced while its nodes keep their data."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from throng_cli import Json, LocalCluster, run_throng, start_cluster, wait_until

SIZE_OPTIONS = ["--nodes", 3, "--threads", 1]


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster:
        yield cluster


def wait_for_confirmed_status(cluster: LocalCluster) -> Json:
    def fetch_status() -> Json | None:
        status = cluster.get_status()
        return status if status.get("is_confirmed") else None

    return wait_until(fetch_status)


def wait_for_identities(cluster: LocalCluster) -> None:
    wait_until(lambda: len(list(cluster.directory.glob("*/*/identity"))) == 6)


@pytest.mark.parametrize(("recovered_ids", "writing_ids"), [([0], [1, 2]), ([0, 1], [1])])
def test_a_run_survives_the_return_of_a_store_that_lacks_it(
    own_cluster: LocalCluster,
    scenario: Path,
    reference_digests: str,
    recovered_ids: list[int],
    writing_ids: list[int],
) -> None:
    members = own_cluster.list_processes("etcd")
    own_cluster.kill_processes(members)
    for member_id in recovered_ids:
        subprocess.run([*members[member_id]["command"], "--recover"], check=True)
    own_cluster.restart_processes([members[member_id] for member_id in writing_ids])
    run = own_cluster.submit_run(scenario, "--wait")
    own_cluster.kill_processes([member for member in own_cluster.list_processes("etcd") if member["pid"]])
    # No leader may answer from its memory.
    coordinators = own_cluster.list_processes("coordinator")
    own_cluster.kill_processes(coordinators)
    own_cluster.restart_processes([members[0], *coordinators])
    assert run_throng("digest", run) == reference_digests


def test_a_backup_of_a_running_cluster_continues(
    tmp_path: Path, scenario: Path, reference_digests: str
) -> None:
    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(directory, *SIZE_OPTIONS) as cluster:
        run = cluster.submit_run(scenario, "--rate", 50)
        cluster.wait_for_ticks(run, 20)
        wait_for_identities(cluster)
        # Files may vanish during the copy.
        subprocess.run(["cp", "-r", "--sparse=always", directory, backup], check=False)
    shutil.rmtree(directory)
    backup.rename(directory)
    with start_cluster(directory) as cluster:
        run = f"{cluster.url}/runs/{run.rpartition('/')[2]}"
        cluster.kill_processes(cluster.list_processes("etcd")[:1])
        cluster.wait_for_end(run)
        assert run_throng("digest", run) == reference_digests


def test_a_start_waits_for_an_etcd_member_that_joins_late(
    own_cluster: LocalCluster, scenario: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    own_cluster.kill_processes(own_cluster.list_processes("etcd")[2:])
    shutil.rmtree(own_cluster.directory / "etcd/2")
    wrapper, marker = tmp_path / "etcd", tmp_path / "started"
    wrapper.write_text(f'#!/bin/sh\nsleep 2\ntouch {marker}\nexec {shutil.which("etcd")} "$@"\n')
    wrapper.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    run_throng("cluster", "up", "--dir", own_cluster.directory)
    assert marker.exists()
    own_cluster.kill_processes(own_cluster.list_processes("etcd")[:1])
    own_cluster.wait_for_end(own_cluster.submit_run(scenario, "--ticks", 2))


@pytest.mark.parametrize("foreign_path", ["etcd", "nodes/2"])
def test_the_runs_and_drains_of_another_cluster_are_not_adopted(
    tmp_path: Path, scenario: Path, foreign_path: str
) -> None:
    with start_cluster(tmp_path / "foreign", *SIZE_OPTIONS) as foreign:
        foreign.submit_run(scenario, "--ticks", 5, "--wait")
        wait_for_identities(foreign)
        run_throng("cluster", "drain", "--dir", foreign.directory, "--node", 0)
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 5, "--wait")
        wait_for_identities(cluster)
        processes = cluster.list_processes()
        cluster.kill_processes(processes)
        shutil.rmtree(cluster.directory / foreign_path)
        (foreign.directory / foreign_path).rename(cluster.directory / foreign_path)
        cluster.restart_processes(processes)
        log = cluster.directory / "logs/coordinator-0.log"
        wait_until(lambda: "of cluster" in log.read_text())
        if foreign_path == "etcd":
            assert "runs" not in cluster.get_status()
            run_throng("cluster", "recover", "--dir", cluster.directory)
        status = wait_for_confirmed_status(cluster)
        assert [item["run"] for item in status["runs"]] == [run.rpartition("/")[2]]
        assert "drain" not in json.dumps([node["state"] for node in status["nodes"]])
