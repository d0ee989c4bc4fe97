"""The last commit mark of an interrupted run may be on one node only."""

import shutil
import struct
from pathlib import Path

import pytest
from throng_cli import run_throng

PREFIX_SIZE = 48


def remove_last_frame(segment: Path) -> None:
    contents = segment.read_bytes()
    start = end = 0
    while end < len(contents):
        start, end = end, end + PREFIX_SIZE + sum(struct.unpack_from("<I4xQ", contents, end + 24))
    segment.write_bytes(contents[:start])


@pytest.mark.parametrize("lost_node", ["0", "1"])
def test_reported_ticks_survive_the_loss_of_either_node(
    scenario: Path, tmp_path: Path, lost_node: str
) -> None:
    run = tmp_path / "run"
    run_throng("run", scenario, "--ticks", 100, "--nodes", 2, "--threads", 1, "--output", run)
    digests = run_throng("digest", run)
    # As after a crash between the two appends of the last batch.
    (run / "finished").unlink()
    remove_last_frame(max(run.glob("nodes/1/runs/*/history-*.segment")))

    assert run_throng("digest", run) == digests
    last_tick = run_throng("read", run, "--tick", 100)
    shutil.rmtree(run / "nodes" / lost_node)
    assert run_throng("digest", run) == digests
    assert run_throng("read", run, "--tick", 100) == last_tick
    run_throng("run", "--resume", run)
    shutil.rmtree(run / "reported")
    assert run_throng("digest", run) == digests
