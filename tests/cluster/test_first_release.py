"""tests/data/first-release.tar.xz holds what the first release stored. Never regenerate it.

`cluster` is a directory of `throng cluster up`, with its etcd members. It lists a run, a fork of that, and
an orphan, which is a fork of a deleted run of another scenario. `fork` is the output directory of a fork.
`expected` has what that release printed for each run.
"""

import contextlib
import json
import shutil
from pathlib import Path

import pytest
from stored_release import extract_release
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng, start_cluster, wait_until

ARCHIVE = Path(__file__).parents[1] / "data/first-release.tar.xz"
RUN_NAMES = ["run", "fork", "orphan"]


@pytest.fixture
def stored(tmp_path):
    with extract_release(ARCHIVE, tmp_path):
        yield tmp_path


def get_run_url(cluster, stored, name):
    return f"{cluster.url}/runs/{json.loads((stored / 'expected/ids.json').read_text())[name]}"


def check_run(run, stored, name):
    assert run_throng("digest", run) == (stored / f"expected/{name}-digest.csv").read_text()
    for tick in (20, 60):
        assert (
            run_throng("read", run, "--tick", tick)
            == (stored / f"expected/{name}-tick-{tick}.csv").read_text()
        )
    # Each tick that is decoded is checked against its stored digest.
    run_throng("export", run, "--format", "csv", "--output", stored / "all.csv")
    run_throng("report", run, "--output", stored / "report.html")
    report = json.loads(run_throng("report", run, "--json"))
    expected_report = json.loads((stored / f"expected/{name}-report.json").read_text())
    for key in ("name", "ticks", "removal_count", "remaining_count", "peak_density", "evacuation_time_50"):
        assert report[key] == expected_report[key]


def check_cluster(cluster, stored):
    for name in RUN_NAMES:
        check_run(get_run_url(cluster, stored, name), stored, name)
    urls = [get_run_url(cluster, stored, name) for name in ("run", "fork")]
    assert json.loads(run_throng("compare", *urls, "--json"))["first_different_tick"] == 31


def test_a_fork_directory_opens_whole_without_its_world_file(stored):
    (stored / "fork/world.bin").unlink()
    check_run(stored / "fork", stored, "fork")


def test_a_cluster_opens_whole_and_then_needs_no_world_file(stored):
    with start_cluster(stored / "cluster") as cluster:
        check_cluster(cluster, stored)
        assert [run["state"] for run in cluster.get_status()["runs"]] == ["finished"] * 3
        assert call_throng("digest", get_run_url(cluster, stored, "deleted")).returncode == EXIT_BAD_INPUT
        cluster.wait_for_end(cluster.submit_run(stored / "hall.yaml"))
        cluster.wait_for_replication()
    shutil.rmtree(stored / "cluster/worlds")
    for path in (stored / "cluster/nodes").glob("*/files/*.bin"):
        if path.read_bytes().startswith(b"THRONGW"):
            path.unlink()
    with start_cluster(stored / "cluster") as cluster:
        check_cluster(cluster, stored)


@pytest.mark.parametrize("was_upgraded", [False, True])
def test_the_run_list_is_recovered_without_etcd(stored, was_upgraded):
    if was_upgraded:
        with start_cluster(stored / "cluster") as cluster:
            wait_until(lambda: len(list(cluster.directory.glob("nodes/*/runs/*/manifest"))) == 9)
            cluster.wait_for_replication()
    shutil.rmtree(stored / "cluster/etcd")
    try:
        run_throng("cluster", "recover", "--dir", stored / "cluster")
        with start_cluster(stored / "cluster") as cluster:
            # The first release left no trace of the deletion of a run whose records a fork shares.
            assert len(cluster.get_status()["runs"]) == (3 if was_upgraded else 4)
            check_cluster(cluster, stored)
    finally:
        run_throng("cluster", "down", "--dir", stored / "cluster")


@contextlib.contextmanager
def recover_cluster(stored):
    try:
        run_throng("cluster", "recover", "--dir", stored / "cluster")
        with start_cluster(stored / "cluster") as cluster:
            yield cluster
    finally:
        run_throng("cluster", "down", "--dir", stored / "cluster")


def test_no_output_states_the_seed_and_closures_that_were_lost_with_etcd(stored):
    shutil.rmtree(stored / "cluster/etcd")
    with recover_cluster(stored) as cluster:
        run, fork = (get_run_url(cluster, stored, name) for name in ("run", "fork"))
        report = json.loads(run_throng("report", fork, "--json"))
        for row in [report, *json.loads(run_throng("cluster", "list", "--cluster", cluster.url, "--json"))]:
            assert [row[key] for key in ("seed", "closures", "openings")] == [None] * 3
        assert run_throng("cluster", "list", "--cluster", cluster.url).count(",unknown,unknown,unknown,") == 4
        assert ", seed unknown, closures unknown;" in run_throng("report", fork)
        assert "seed, closures and model version are unknown" in run_throng("compare", run, fork)
        comparison = json.loads(run_throng("compare", run, fork, "--json"))
        for key in ("seed", "closures", "model_version"):
            assert comparison[key] == {"a": None, "b": None}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue K14")
def test_a_recovery_without_etcd_restores_seeds_closures_and_deletions(stored):
    shutil.rmtree(stored / "cluster/etcd")
    expected = json.loads((stored / "expected/fork-report.json").read_text())
    with recover_cluster(stored) as cluster:
        report = json.loads(run_throng("report", get_run_url(cluster, stored, "fork"), "--json"))
        run_count = len(cluster.get_status()["runs"])
    assert (report["seed"], report["closures"], run_count) == (expected["seed"], expected["closures"], 3)


@pytest.mark.parametrize("late_name", ["run", "fork"])
def test_a_second_recovery_finds_the_records_that_a_fork_shares(stored, late_name):
    shutil.rmtree(stored / "cluster/etcd")
    run_id = json.loads((stored / "expected/ids.json").read_text())[late_name]
    # As if the nodes that hold them were down.
    paths = list((stored / "cluster").glob(f"nodes/*/runs/{run_id}"))
    for index, path in enumerate(paths):
        path.rename(stored / f"late-{index}")
    with recover_cluster(stored) as cluster:
        wait_until(lambda: len(list(cluster.directory.glob("nodes/*/runs/*/manifest"))) == 9)
    for index, path in enumerate(paths):
        (stored / f"late-{index}").rename(path)
    with recover_cluster(stored) as cluster:
        check_cluster(cluster, stored)
