"""The last commit mark of an interrupted run may be on one node only."""

import shutil
import struct
from pathlib import Path

import pytest
from throng_cli import run_throng, serve_runs

PREFIX_SIZE = 48


def remove_last_frame(segment: Path) -> None:
    contents = segment.read_bytes()
    start = end = 0
    while end < len(contents):
        start, end = end, end + PREFIX_SIZE + sum(struct.unpack_from("<I4xQ", contents, end + 24))
    segment.write_bytes(contents[:start])


def create_interrupted_run(scenario: Path, run: Path) -> str:
    """Returns the digests of a run whose last mark only node 0 has."""
    run_throng("run", scenario, "--ticks", 100, "--nodes", 2, "--threads", 1, "--output", run)
    digests = run_throng("digest", run)
    # As after a crash between the two appends of the last batch.
    (run / "finished").unlink()
    remove_last_frame(max(run.glob("nodes/1/runs/*/history-*.segment")))
    return digests


@pytest.mark.parametrize("lost_node", ["0", "1"])
@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_reported_ticks_survive_the_loss_of_either_node(
    scenario: Path, tmp_path: Path, lost_node: str, is_earlier_release: bool
) -> None:
    run = tmp_path / "run"
    digests = create_interrupted_run(scenario, run)
    if is_earlier_release:
        shutil.rmtree(run / "committed")

    assert run_throng("digest", run) == digests
    last_tick = run_throng("read", run, "--tick", 100)
    shutil.rmtree(run / "nodes" / lost_node)
    assert run_throng("digest", run) == digests
    assert run_throng("read", run, "--tick", 100) == last_tick
    run_throng("run", "--resume", run)
    if is_earlier_release:
        shutil.rmtree(run / "reported")
    assert run_throng("digest", run) == digests


def test_ticks_that_a_read_only_reader_reports_survive_the_loss_of_a_node(
    scenario: Path, tmp_path: Path
) -> None:
    run = tmp_path / "run"
    create_interrupted_run(scenario, run)
    paths = sorted(run.rglob("*"))
    digests = run_throng("digest", run)
    # Permissions do not restrict root, so the test requires that the reader has stored nothing.
    assert sorted(run.rglob("*")) == paths
    shutil.rmtree(run / "nodes/0")
    assert run_throng("digest", run) == digests


def test_a_mark_beyond_the_committed_count_is_shown_only_after_a_resume(
    scenario: Path, tmp_path: Path
) -> None:
    run = tmp_path / "run"
    digests = create_interrupted_run(scenario, run)
    # As after a crash between the append of a mark and the store of its count.
    (run / "committed/101").rename(run / "committed/90")
    assert run_throng("digest", run).splitlines() == digests.splitlines()[:91]
    run_throng("run", "--resume", run)
    assert [path.name for path in (run / "committed").iterdir()] == ["101"]
    assert run_throng("digest", run) == digests


def test_the_viewer_serves_the_digests_of_an_interrupted_run(scenario: Path, tmp_path: Path) -> None:
    digests = create_interrupted_run(scenario, tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        assert run_throng("digest", f"{url}runs/a") == digests
