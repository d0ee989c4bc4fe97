import io
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
import throng
from throng_cli import THRONG_BINARY, run_throng, start_cluster


@pytest.fixture(autouse=True)
def select_binary(monkeypatch):
    monkeypatch.setenv("THRONG_BINARY", str(THRONG_BINARY))


def test_frames_equal_the_output_of_read(baseline):
    text = run_throng("read", baseline, "--tick", 40, "--box=2,0,0,9.5,8,6")
    expected = pd.read_csv(io.StringIO(text), index_col="id")
    with throng.Run(baseline) as run:
        frame = run.read_frame(40, box=(2, 0, 0, 9.5, 8, 6))
        assert list(frame.index) == list(expected.index)
        assert list(frame["kind"]) == list(expected["kind"])
        for column in ("x", "y", "z", "vx", "vy"):
            assert list(frame[column]) == pytest.approx(list(expected[column]), rel=1e-15)
        assert set(frame["group"]) == {"=guests, all", "band"}
        assert len(run.read_array(0, level="gallery")) == 3
        assert run.read_frame(run.get_tick_count() - 1).empty
        assert run.read_digests()["agent_count"][0] == 163


def test_errors_have_their_types(rooms, baseline, tmp_path):
    with pytest.raises(throng.InputError, match="past the end"):
        throng.Run(baseline).read_array(99_999)
    with pytest.raises(throng.InputError, match="not a run"):
        throng.Run(tmp_path).get_tick_count()
    with pytest.raises(throng.InputError, match="nowhere"):
        throng.run_scenario(rooms, tmp_path / "run", close="nowhere")


def test_submit_wait_and_fork_on_a_cluster(rooms, stairs_closed, tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        parent = throng.submit_scenario(rooms, cluster.url).wait(timeout=120)
        fork = parent.fork(10, close="stairs").wait(timeout=120)
        assert fork.read_digests().equals(throng.Run(stairs_closed).read_digests())
        assert parent.compare(fork)["trapped_count"]["difference"] == 3

        paced = throng.submit_scenario(rooms, cluster.url, rate=2).wait(tick=1, timeout=120)
        with pytest.raises(throng.UnavailableError):
            paced.read_array(400)
        run_throng("cluster", "cancel", paced.location)
        with pytest.raises(throng.ThrongError, match="cancelled"):
            paced.wait(timeout=120)


def test_example_runs(rooms, tmp_path):
    example = Path(__file__).parents[2] / "python/examples/closed_exit.py"
    output = subprocess.check_output([sys.executable, example, rooms, "near", tmp_path], text=True)
    assert "'difference':" in output
