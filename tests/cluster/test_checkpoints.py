"""The loss of both copies of regions rolls a run back by at most 600 ticks or 6 s of computing."""

import re
import shutil

from throng_cli import read_stats, run_throng, start_cluster, wait_until

SCENARIO = """
version: 1
name: corridor
duration: 110
levels: [{id: hall, elevation: 0, walkable: "POLYGON ((0 0, 400 0, 400 10, 0 10, 0 0))"}]
exits: [{id: east, level: hall, area: "POLYGON ((399 0, 400 0, 400 10, 399 10, 399 0))"}]
groups: [{id: crowd, level: hall, area: "POLYGON ((1 1, 200 1, 200 9, 1 9, 1 1))", count: 200}]
"""


def test_the_loss_of_all_but_two_hosts_recomputes_at_most_600_ticks_or_6_s(tmp_path):
    scenario = tmp_path / "corridor.yaml"
    scenario.write_text(SCENARIO)
    run_throng("reference", scenario, "--output", tmp_path / "reference", "--threads", 1)
    with start_cluster(tmp_path / "cluster", "--nodes", 12, "--threads", 1) as cluster:
        lost_nodes = cluster.list_processes("node")[1:11]
        run = cluster.submit_run(scenario, "--split-threshold", 10, "--rate", 100)
        wait_until(lambda: cluster.get_run_status(run)["committed_tick_count"] > 700)
        cluster.kill_processes(lost_nodes)
        cluster.wait_for_end(run)
        assert run_throng("digest", run) == run_throng("digest", tmp_path / "reference")
        assert run_throng("read", run, "--tick", 90) == run_throng(
            "read", tmp_path / "reference", "--tick", 90
        )
        commit_seconds = read_stats(run)["commit_seconds"]
    shutil.rmtree(cluster.directory / "etcd")
    log = "".join(path.read_text() for path in cluster.directory.glob("logs/coordinator-*.log"))
    lost_tick, first_tick = map(
        int, re.search(r"no copy of tick (\d+) .* recomputing from tick (\d+)", log).groups()
    )
    assert lost_tick + 1 - first_tick <= 600 or commit_seconds[lost_tick] - commit_seconds[first_tick] <= 6


def test_a_run_continues_from_its_wide_checkpoint_when_all_other_records_are_lost(tmp_path):
    scenario, directory = tmp_path / "corridor.yaml", tmp_path / "cluster"
    text = SCENARIO.replace("400 ", "3000 ").replace("399 ", "2999 ").replace("count: 200", "count: 10")
    scenario.write_text(text.replace("duration: 110", "duration: 2000"))
    run_throng("reference", scenario, "--digests-only", "--output", tmp_path / "reference", "--threads", 1)
    with start_cluster(directory, "--nodes", 12, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--rate", 500)
        wait_until(lambda: cluster.get_run_status(run)["committed_tick_count"] > 4000, timeout=600)
        wait_until(lambda: list(directory.glob("nodes/*/runs/*/state-repair-*.segment")))
        cluster.wait_for_ticks(run, 500)
        cluster.wait_for_replication()
    for path in directory.glob("nodes/*/runs/*/state-[0-9]*.segment"):
        path.unlink()
    with start_cluster(directory) as cluster:
        run = f"{cluster.url}/runs/{run.rpartition('/')[2]}"
        cluster.wait_for_ticks(run, 100)
        run_throng("cluster", "cancel", run)
        assert run_throng("digest", tmp_path / "reference").startswith(run_throng("digest", run))
    shutil.rmtree(directory / "etcd")
    log = "".join(path.read_text() for path in directory.glob("logs/coordinator-*.log"))
    assert int(re.search(r"no copy of tick \d+ .* recomputing from tick (\d+)", log)[1]) > 4000


def test_a_directory_with_refilled_records_exports_every_tick(tmp_path):
    scenario = tmp_path / "corridor.yaml"
    scenario.write_text(SCENARIO)
    run, reference = tmp_path / "run", tmp_path / "reference"
    run_throng("reference", scenario, "--ticks", 400, "--output", reference, "--threads", 1)
    run_throng(
        "run",
        scenario,
        "--ticks",
        400,
        "--output",
        run,
        "--nodes",
        4,
        "--threads",
        1,
        "--split-threshold",
        10,
    )
    # Three directories, so that some region loses both copies whichever nodes were paired.
    for node in (0, 1, 2):
        for path in run.glob(f"nodes/{node}/runs/*/state-*.segment"):
            path.unlink()
    run_throng("run", "--resume", run, "--threads", 1)
    assert list(run.glob("nodes/*/runs/*/refill-state-*.segment"))
    for directory in (run, reference):
        run_throng("export", directory, "--format", "csv", "--output", directory.with_suffix(".csv"))
    assert run.with_suffix(".csv").read_text() == reference.with_suffix(".csv").read_text()
