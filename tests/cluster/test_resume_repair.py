"""`run --resume` repairs the directory of a finished run."""

import struct
from pathlib import Path

import pytest
from throng_cli import EXIT_UNAVAILABLE, call_throng, run_throng

FRAME_PREFIX = struct.Struct("<20xII4xQ8x")


@pytest.fixture
def finished_run(scenario: Path, tmp_path: Path) -> Path:
    run = tmp_path / "run"
    run_throng("run", scenario, "--ticks", 100, "--nodes", 2, "--threads", 1, "--output", run)
    return run


def damage_payloads(segment: Path, damaged_tick: int) -> None:
    contents = bytearray(segment.read_bytes())
    offset = 0
    while offset < len(contents):
        tick, directory_size, payload_size = FRAME_PREFIX.unpack_from(contents, offset)
        offset += FRAME_PREFIX.size + directory_size
        if tick == damaged_tick:
            contents[offset] ^= 1
        offset += payload_size
    segment.write_bytes(contents)


def test_resume_recomputes_ticks_with_damaged_payloads(finished_run: Path) -> None:
    expected = run_throng("read", finished_run, "--tick", 51)
    for segment in finished_run.rglob("state-*.segment"):
        damage_payloads(segment, 51)
    assert call_throng("read", finished_run, "--tick", 51).returncode == EXIT_UNAVAILABLE
    run_throng("run", "--resume", finished_run)
    assert run_throng("read", finished_run, "--tick", 51) == expected


def test_resume_writes_a_missing_finished_marker(finished_run: Path) -> None:
    (finished_run / "finished").unlink()
    run_throng("run", "--resume", finished_run)
    for segment in finished_run.rglob("history-*.segment"):
        segment.write_bytes(segment.read_bytes()[:-1])
    result = call_throng("digest", finished_run)
    assert (result.returncode, result.stdout) == (1, "")
    assert "is damaged in every copy" in result.stderr
