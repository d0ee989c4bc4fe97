"""tests/data/third-release.tar.xz holds what commit eac698f stored. Never regenerate it.

`cluster` is a directory of `throng cluster up`, with its etcd members and four nodes, of which node 3 is
drained. It lists the runs of RUN_STATES, and has deleted those of DELETED_RUNS. `orphan` is a fork of
`deleted-parent`, and `fork-of-thinned` shares ticks that `thinned` has thinned since. `expected` has
what that commit printed for each run.
"""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from stored_release import extract_release
from throng_cli import EXIT_BAD_INPUT, LocalCluster, call_throng, run_throng, start_cluster, wait_until

ARCHIVE = Path(__file__).parents[1] / "data/third-release.tar.xz"
RUN_STATES = {
    "finished": "finished",
    "fork": "finished",
    "orphan": "finished",
    "cancelled": "cancelled",
    "thinned": "finished",
    "fork-of-thinned": "finished",
}
DELETED_RUNS = ["deleted-parent", "deleted"]


@pytest.fixture
def release_directory(tmp_path: Path) -> Iterator[Path]:
    with extract_release(ARCHIVE, tmp_path):
        yield tmp_path


def read_run_ids(release_directory: Path) -> dict[str, str]:
    run_ids: dict[str, str] = json.loads((release_directory / "expected/ids.json").read_text())
    return run_ids


def check_run(
    cluster: LocalCluster, release_directory: Path, name: str, is_fork_thinned: bool = False
) -> None:
    run = f"{cluster.url}/runs/{read_run_ids(release_directory)[name]}"
    assert run_throng("digest", run) == (release_directory / f"expected/{name}-digest.csv").read_text()
    assert cluster.get_run_status(run)["state"] == RUN_STATES[name]
    for path in release_directory.glob(f"expected/{name}-tick-*.csv"):
        assert run_throng("read", run, "--tick", path.stem.rpartition("-")[2]) == path.read_text()
    if name == "thinned" or (is_fork_thinned and name == "fork-of-thinned"):
        refusal = call_throng("read", run, "--tick", 33)
        assert refusal.returncode == EXIT_BAD_INPUT
        assert "cannot be recomputed, because the run has model version" in refusal.stderr
    else:
        # Each tick that is decoded is checked against its stored digest.
        run_throng("export", run, "--format", "csv", "--output", release_directory / "all.csv")
        (release_directory / "all.csv").unlink()


def check_cluster(cluster: LocalCluster, release_directory: Path, is_fork_thinned: bool = False) -> None:
    run_ids = read_run_ids(release_directory)
    listed_ids = [run["run"] for run in cluster.get_status()["runs"]]
    assert listed_ids[: len(RUN_STATES)] == [run_ids[name] for name in RUN_STATES]
    for name in RUN_STATES:
        check_run(cluster, release_directory, name, is_fork_thinned)
    for name in DELETED_RUNS:
        assert call_throng("digest", f"{cluster.url}/runs/{run_ids[name]}").returncode == EXIT_BAD_INPUT
    run_throng("cluster", "collect", "--cluster", cluster.url)
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]][3:] == ["drained"])


def test_runs_of_another_model_version_download_and_upload(release_directory: Path) -> None:
    with start_cluster(release_directory / "cluster") as cluster:
        for name in ["orphan", "cancelled", "fork-of-thinned"]:
            directory = release_directory / name
            url = f"{cluster.url}/runs/{read_run_ids(release_directory)[name]}"
            run_throng("cluster", "download", url, "--output", directory)
            uploaded_url = run_throng("cluster", "upload", directory, "--cluster", cluster.url).strip()
            assert cluster.get_run_status(uploaded_url)["state"] == RUN_STATES[name]
            for run in [directory, uploaded_url]:
                assert (
                    run_throng("digest", run)
                    == (release_directory / f"expected/{name}-digest.csv").read_text()
                )
                for path in release_directory.glob(f"expected/{name}-tick-*.csv"):
                    assert run_throng("read", run, "--tick", path.stem.rpartition("-")[2]) == path.read_text()


def test_a_cluster_opens_whole_and_accepts_runs(release_directory: Path) -> None:
    for _ in range(2):
        with start_cluster(release_directory / "cluster") as cluster:
            check_cluster(cluster, release_directory)
            cluster.wait_for_end(cluster.submit_run(release_directory / "hall.yaml"))
    assert not list(release_directory.glob("cluster/etcd/*/member.replaced"))


def test_deleted_and_thinned_records_stay_until_a_collection(release_directory: Path) -> None:
    run_ids = read_run_ids(release_directory)

    def has_files(name: str) -> bool:
        return any(release_directory.glob(f"cluster/nodes/*/runs/{run_ids[name]}"))

    with start_cluster(release_directory / "cluster") as cluster:
        (blocker,) = wait_until(lambda: cluster.get_status()["removal_blockers"])
        assert "throng cluster collect" in blocker
        for name in ("finished", "cancelled"):
            deletion = call_throng("cluster", "delete", f"{cluster.url}/runs/{run_ids[name]}")
            assert (deletion.returncode, "throng cluster collect" in deletion.stderr) == (0, True)
        assert has_files("cancelled")

        cluster.kill_processes(cluster.list_processes("node")[:1])
        cluster.kill_processes([cluster.find_leader()])
        refusal = call_throng("cluster", "collect", "--cluster", cluster.url)
        assert (refusal.returncode, "nodes 0 have not reported" in refusal.stderr) == (EXIT_BAD_INPUT, True)
        run_throng("cluster", "drain", "--cluster", cluster.url, "--node", 3, "--undo")
        run_throng("cluster", "drain", "--cluster", cluster.url, "--node", 0, "--lost")
        run_throng("cluster", "collect", "--cluster", cluster.url)
        shutil.rmtree(release_directory / "cluster/nodes/0")
        wait_until(lambda: not has_files("cancelled"))
        for name in ("fork", "orphan", "thinned", "fork-of-thinned"):
            check_run(cluster, release_directory, name)

        for name in ("fork", "orphan"):
            run_throng("cluster", "delete", f"{cluster.url}/runs/{run_ids[name]}")
        wait_until(lambda: not any(map(has_files, ["finished", "fork", "deleted-parent", "orphan"])))


def test_the_run_list_is_recovered_without_etcd(release_directory: Path) -> None:
    shutil.rmtree(release_directory / "cluster/etcd")
    run_throng("cluster", "recover", "--dir", release_directory / "cluster")
    with start_cluster(release_directory / "cluster") as cluster:
        check_cluster(cluster, release_directory)
