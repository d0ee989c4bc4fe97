"""tests/data/fourth-release.tar.xz holds what commit ea1c0f74 stored. Never regenerate it.

It has the runs and the layout of test_third_release.py, on nodes in two zones. Its etcd was recovered after
the first run, so the later runs have frames of version 2. `directory` is a run of `throng run`, which the
cluster lists as `uploaded`.
"""

import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from stored_release import extract_release
from test_third_release import check_cluster, read_run_ids
from throng_cli import LocalCluster, run_throng, start_cluster

ARCHIVE = Path(__file__).parents[1] / "data/fourth-release.tar.xz"


@pytest.fixture
def release_directory(tmp_path: Path) -> Iterator[Path]:
    with extract_release(ARCHIVE, tmp_path):
        # etcd data that was created at another time than its descriptor states is a copy, and is not used.
        for path in tmp_path.glob("cluster/etcd/*/member/throng.json"):
            creation_time = subprocess.check_output(
                ["stat", "--format=%.9W", path.parent], env={"LC_ALL": "C"}
            )
            descriptor = json.loads(path.read_text()) | {
                "creation_time_ns": int(creation_time.replace(b".", b""))
            }
            path.write_text(json.dumps(descriptor))
        yield tmp_path


def check_directory_run(run: object, release_directory: Path) -> None:
    assert run_throng("digest", run) == (release_directory / "expected/uploaded-digest.csv").read_text()
    assert (
        run_throng("read", run, "--tick", 47)
        == (release_directory / "expected/uploaded-tick-47.csv").read_text()
    )


def check_all_runs(cluster: LocalCluster, release_directory: Path) -> None:
    check_cluster(cluster, release_directory, is_fork_thinned=True)
    check_directory_run(
        f"{cluster.url}/runs/{read_run_ids(release_directory)['uploaded']}", release_directory
    )


def test_a_cluster_opens_whole_and_accepts_runs(release_directory: Path) -> None:
    for _ in range(2):
        with start_cluster(release_directory / "cluster") as cluster:
            check_all_runs(cluster, release_directory)
            cluster.wait_for_end(cluster.submit_run(release_directory / "hall.yaml"))
    assert not list(release_directory.glob("cluster/etcd/*/member.replaced"))


def test_the_run_list_is_recovered_without_etcd(release_directory: Path) -> None:
    shutil.rmtree(release_directory / "cluster/etcd")
    run_throng("cluster", "recover", "--dir", release_directory / "cluster")
    with start_cluster(release_directory / "cluster") as cluster:
        check_all_runs(cluster, release_directory)


def test_an_uploaded_directory_keeps_its_world_file_without_etcd_and_caches(release_directory: Path) -> None:
    directory, cluster_directory = release_directory / "directory", release_directory / "new-cluster"
    check_directory_run(directory, release_directory)
    with start_cluster(cluster_directory, "--nodes", 2, "--threads", 1) as cluster:
        run = run_throng("cluster", "upload", directory, "--cluster", cluster.url).strip()
        run_throng("cluster", "down", "--dir", cluster_directory)
        for path in [cluster_directory / "etcd", *cluster_directory.rglob("worlds")]:
            shutil.rmtree(path)
        url = run_throng("cluster", "recover", "--dir", cluster_directory).strip()
        copy = release_directory / "copy"
        run_throng("cluster", "download", f"{url}/runs/{run.rpartition('/')[2]}", "--output", copy)
    check_directory_run(copy, release_directory)
    assert (copy / "world.bin").read_bytes() == (directory / "world.bin").read_bytes()
