import contextlib
import fcntl
import io
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pandas as pd
import pytest
import throng
from throng_cli import (
    is_running,
    list_children,
    make_command,
    run_throng,
    start_cluster,
    wait_until,
)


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
        assert throng.list_runs(cluster.url).empty
        start_time = pd.Timestamp.now(tz="UTC").floor("s")
        parent = throng.submit_scenario(rooms, cluster.url, name="=first, run", owner="Zoë").wait(timeout=120)
        fork = parent.fork(10, close="stairs").wait(timeout=120)
        assert fork.read_digests().equals(throng.Run(stairs_closed).read_digests())
        assert parent.compare(fork)["trapped_count"]["difference"] == 3
        reopened = fork.fork(50, open="stairs").wait(timeout=120)
        assert reopened.read_report()["end_reason"] == "evacuated"
        reopened.delete()

        paced = throng.submit_scenario(rooms, cluster.url, rate=2).wait(tick=1, timeout=120)
        with pytest.raises(throng.UnavailableError):
            paced.read_array(400)
        paced.cancel()
        with pytest.raises(throng.ThrongError, match="cancelled"):
            paced.wait(timeout=120)

        fork.delete()
        runs = throng.list_runs(cluster.url)
        assert runs["state"].to_dict() == {parent.location: "finished", paced.location: "cancelled"}
        assert list(runs["name"]) == ["=first, run", "<script>alert(1)</script>"]
        assert runs["owner"].iloc[0] == "Zoë"
        assert (
            start_time <= runs["submitted"].iloc[0] <= runs["submitted"].iloc[1] <= pd.Timestamp.now(tz="UTC")
        )


def test_replaced_directory_gives_the_new_run(rooms, tmp_path):
    renamed = tmp_path / "renamed.yaml"
    renamed.write_text(rooms.read_text().replace("id: band", "id: choir").replace("count: 160", "count: 5"))
    directory = tmp_path / "run"
    run_throng("reference", rooms, "--output", directory, "--ticks", 5)
    with throng.Run(directory) as run:
        assert list(run.read_frame(5)["group"]).count("band") == 3
        shutil.rmtree(directory)
        with pytest.raises(throng.InputError, match="not a run"):
            run.read_frame(5)
        run_throng("reference", renamed, "--output", directory, "--ticks", 7)
        assert run.read_frame(5)["group"].value_counts().to_dict() == {"=guests, all": 5, "choir": 3}
        assert run.get_tick_count() == 8


def test_wait_fails_for_a_killed_run(rooms, tmp_path):
    command = make_command("run", rooms, "--output", tmp_path / "run", "--rate", 2, "--threads", 1)
    with subprocess.Popen(command) as process, throng.Run(tmp_path / "run") as run:
        try:
            wait_until((tmp_path / "run/run.lock").exists)
            run.wait(tick=1, timeout=120)
        finally:
            process.kill()
        with pytest.raises(throng.ThrongError, match="has stopped"):
            run.wait(timeout=120)
        run.wait(tick=1)


def test_study_and_export(rooms, baseline, tmp_path):
    study = throng.run_study(rooms, tmp_path / "study", 2, close="near", threads=1, ticks=50)
    assert study == json.loads((tmp_path / "study/study.json").read_text())
    path = throng.Run(baseline).export(tmp_path / "band.csv", "csv", (0, 0, 4, 9, 9, 6), 2, 6, every=4)
    assert list(pd.read_csv(path)["tick"]) == [2, 2, 2, 6, 6, 6]


def test_example_runs(rooms, tmp_path):
    example = Path(__file__).parents[2] / "python/examples/closed_exit.py"
    output = subprocess.check_output([sys.executable, example, rooms, "near", tmp_path], text=True)
    assert "'difference':" in output


def test_a_killed_reader_is_restarted(baseline):
    other_children = list_children(os.getpid())
    with throng.Run(baseline) as run:
        tick_count = run.get_tick_count()
        (reader,) = list_children(os.getpid()).keys() - other_children.keys()
        os.kill(reader, signal.SIGKILL)
        os.waitid(os.P_PID, reader, os.WEXITED | os.WNOWAIT)
        assert run.get_tick_count() == tick_count


def test_the_timeout_of_wait_covers_a_pending_request(baseline):
    other_children = list_children(os.getpid())
    with throng.Run(baseline) as run:
        run.get_tick_count()
        (reader,) = list_children(os.getpid()).keys() - other_children.keys()
        os.kill(reader, signal.SIGSTOP)
        os.waitid(os.P_PID, reader, os.WSTOPPED)
        # Ends a wait that ignores its timeout.
        timer = threading.Timer(60, os.kill, (reader, signal.SIGCONT))
        timer.start()
        try:
            with pytest.raises(TimeoutError):
                run.wait(timeout=0.1)
        finally:
            timer.cancel()
            os.kill(reader, signal.SIGCONT)
        assert run.wait(timeout=120) is run


def test_wait_awaits_the_process_that_refills_a_directory(baseline, tmp_path):
    directory = shutil.copytree(baseline, tmp_path / "run")
    (directory / "finished").unlink()
    segments = list(directory.rglob("state-*.segment"))
    for path in segments:
        path.rename(path.with_suffix(".hidden"))
    with throng.Run(directory) as run, (directory / "run.lock").open("w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        run.get_tick_count()
        with pytest.raises(TimeoutError):
            run.wait(timeout=1)
        for path in segments:
            path.with_suffix(".hidden").rename(path)
        (directory / "finished").touch()
        assert len(run.wait(timeout=120).read_array(1)) > 0


def test_wait_ends_when_the_cluster_is_gone(rooms, tmp_path, monkeypatch):
    monkeypatch.setattr(throng._run, "UNAVAILABLE_TIMEOUT_SECONDS", 1)
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = throng.submit_scenario(rooms, cluster.url, rate=1)
        wait_until(lambda: cluster.get_run_status(run.location)["committed_tick_count"])
        run.get_tick_count()
    with run, pytest.raises(throng.UnavailableError):
        run.wait(timeout=120)


def test_a_run_keeps_its_directory_when_the_working_directory_changes(baseline, tmp_path, monkeypatch):
    monkeypatch.chdir(baseline.parent)
    run = throng.Run(baseline.name)
    monkeypatch.chdir(tmp_path)
    assert set(pd.read_csv(run.export("agents.csv", "csv", to=1))["tick"]) == {0, 1}


def test_an_empty_option_does_not_consume_the_next(rooms, tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        throng.submit_scenario(rooms, cluster.url, name="", seed=3, ticks=1)
        assert list(throng.list_runs(cluster.url)["seed"]) == [3]


@pytest.mark.parametrize("client", ["python", "pipe"])
def test_an_interrupted_study_deletes_its_runs(rooms, tmp_path, client):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        output = str(tmp_path / "study")
        arguments = f"{str(rooms)!r}, {output!r}, 500, 'near', cluster={cluster.url!r}"
        program = f"import throng; throng.run_study({arguments})"
        options = ("--seeds", 500, "--close", "near", "--cluster", cluster.url, "--output", output)
        command = (
            [sys.executable, "-c", program] if client == "python" else make_command("study", rooms, *options)
        )
        with subprocess.Popen(
            command,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        ) as process:
            wait_until(lambda: len(cluster.get_status().get("runs", [])) > 30)
            children = list_children(process.pid)
            process.stdout.close()
            # The next line of progress is due within 5 s.
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(6 if client == "pipe" else 0)
            process.send_signal(signal.SIGINT)
        assert not any(map(is_running, children))
        assert wait_until(lambda: (status := cluster.get_status()).get("is_leader") and status)["runs"] == []


def test_a_thinned_tick_is_recomputed(rooms, baseline, tmp_path):
    run_throng("run", rooms, "--retain-ticks", 20, "--threads", 1, "--output", tmp_path / "run")
    with throng.Run(tmp_path / "run") as thinned, throng.Run(baseline) as whole:
        assert len(whole.read_frame(73)) > 0
        assert thinned.read_frame(73).equals(whole.read_frame(73))
