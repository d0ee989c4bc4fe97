"""tests/data/second-release.tar.xz holds what commit 6e5e9a0 stored. Never regenerate it.

`cluster` is a directory of `throng cluster up`, with its etcd members. It lists the runs of RUN_STATES, and
has deleted another. `expected` has what that commit printed for each run.
"""

import json
import shutil
from pathlib import Path

import pytest
from stored_release import extract_release
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng, start_cluster

ARCHIVE = Path(__file__).parents[1] / "data/second-release.tar.xz"
# The state of the last run depends on whether this build has the model version of that commit.
RUN_STATES = {
    "finished": "finished",
    "fork": "finished",
    "thinned": "finished",
    "cancelled": "cancelled",
    "unfinished": None,
}


@pytest.fixture
def stored(tmp_path):
    with extract_release(ARCHIVE, tmp_path):
        yield tmp_path


def check_cluster(cluster, stored):
    ids = json.loads((stored / "expected/ids.json").read_text())
    assert [run["run"] for run in cluster.get_status()["runs"]][:5] == [ids[name] for name in RUN_STATES]
    for name, state in RUN_STATES.items():
        run = f"{cluster.url}/runs/{ids[name]}"
        digests, expected_digests = (
            run_throng("digest", run),
            (stored / f"expected/{name}-digest.csv").read_text(),
        )
        assert digests.startswith(expected_digests)
        if state:
            assert (cluster.get_run_status(run)["state"], digests) == (state, expected_digests)
        for path in stored.glob(f"expected/{name}-tick-*.csv"):
            assert run_throng("read", run, "--tick", path.stem.rpartition("-")[2]) == path.read_text()
        if name in ("finished", "fork", "cancelled"):
            # Each tick that is decoded is checked against its stored digest.
            run_throng("export", run, "--format", "csv", "--output", stored / "all.csv")
            (stored / "all.csv").unlink()
    thinned_run = f"{cluster.url}/runs/{ids['thinned']}"
    assert call_throng("read", thinned_run, "--tick", 33).returncode == EXIT_BAD_INPUT
    assert call_throng("digest", f"{cluster.url}/runs/{ids['deleted']}").returncode == EXIT_BAD_INPUT


def test_a_cluster_opens_whole_and_accepts_runs(stored):
    for _ in range(2):
        with start_cluster(stored / "cluster") as cluster:
            check_cluster(cluster, stored)
            cluster.wait_for_end(cluster.submit_run(stored / "hall.yaml"))
    assert not list(stored.glob("cluster/etcd/*/member.replaced"))


def test_the_run_list_is_recovered_without_etcd(stored):
    shutil.rmtree(stored / "cluster/etcd")
    run_throng("cluster", "recover", "--dir", stored / "cluster")
    with start_cluster(stored / "cluster") as cluster:
        check_cluster(cluster, stored)
