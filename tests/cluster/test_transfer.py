"""`cluster download` and `cluster upload`."""

import fcntl
import functools
import json
import os
import resource
import shutil
import signal
import subprocess

import pytest
from throng_cli import (
    EXIT_BAD_INPUT,
    EXIT_UNAVAILABLE,
    call_throng,
    is_running,
    make_command,
    run_throng,
    wait_until,
)


def describe_run(run, ticks=(0, 100, 150, 300)):
    states = [run_throng("read", run, "--tick", tick) for tick in ticks]
    return [run_throng("digest", run), run_throng("report", run, "--json"), *states]


def export_run(run, path):
    run_throng("export", run, "--format", "csv", "--output", path)
    return path.read_text()


def test_a_fork_outlives_its_cluster_and_is_listed_again(cluster, scenario, tmp_path):
    parent = cluster.submit_run(scenario, "--split-threshold", 100, "--wait")
    fork = run_throng("fork", parent, "--tick", 100, "--close", "north", "--wait").strip()
    expected, expected_fork = tmp_path / "expected", tmp_path / "expected-fork"
    run_throng("reference", scenario, "--close", "north@10", "--output", expected)
    run_throng(
        "reference", scenario, "--close", "north@10", "--close", "stairs@15", "--output", expected_fork
    )

    # One copy of each record is enough.
    cluster.kill_processes(cluster.list_processes("node")[:1])
    download = tmp_path / "download"
    run_throng("cluster", "download", fork, "--output", download)
    for url in [parent, fork]:
        run_throng("cluster", "delete", url)
    assert describe_run(download) == describe_run(expected)
    assert export_run(download, tmp_path / "a.csv") == export_run(expected, tmp_path / "b.csv")
    offline_fork = tmp_path / "offline-fork"
    run_throng("fork", download, "--tick", 150, "--close", "stairs", "--output", offline_fork, "--nodes", 2)
    assert run_throng("digest", offline_fork) == run_throng("digest", expected_fork)

    uploaded = run_throng(
        "cluster", "upload", offline_fork, "--cluster", cluster.url, "--name", "kept"
    ).strip()
    status = cluster.get_run_status(uploaded)
    assert (status["state"], status["name"]) == ("finished", "kept")
    assert describe_run(uploaded) == describe_run(expected_fork)

    uploaded = run_throng("cluster", "upload", download, "--dir", cluster.directory).strip()
    cluster.kill_processes([cluster.list_processes("node")[1]])
    second_fork = run_throng("fork", uploaded, "--tick", 150, "--close", "stairs", "--wait").strip()
    assert describe_run(second_fork) == describe_run(expected_fork)


def test_a_thinned_run_keeps_its_retained_ticks(cluster, scenario, tmp_path):
    run = cluster.submit_run(scenario, "--retain-ticks", 60, "--split-threshold", 100, "--wait")
    run_throng("cluster", "download", run, "--output", tmp_path / "download")
    uploaded = run_throng("cluster", "upload", tmp_path / "download", "--cluster", cluster.url).strip()
    cluster.wait_for_replication()
    ticks = (0, 50, 150, 277, 300)
    assert (
        describe_run(tmp_path / "download", ticks)
        == describe_run(run, ticks)
        == describe_run(uploaded, ticks)
    )


@pytest.mark.parametrize("is_uploaded", [False, True])
def test_repaired_copies_of_retained_ticks_are_exempt_from_thinning(
    cluster, scenario, reference_run, tmp_path, is_uploaded
):
    run = cluster.submit_run(scenario, "--retain-ticks", 60, "--split-threshold", 20, "--wait")
    if is_uploaded:
        run_throng("cluster", "download", run, "--output", tmp_path / "download")
        run = run_throng("cluster", "upload", tmp_path / "download", "--cluster", cluster.url).strip()
    # Afterwards only repair's copies remain, on the two added nodes.
    original_nodes = cluster.list_processes("node")
    run_throng("cluster", "add", "--dir", cluster.directory, "--nodes", 2)
    for node in original_nodes:
        os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not any(is_running(node["pid"]) for node in original_nodes))
    added_nodes = cluster.list_processes("node")[len(original_nodes) :]
    cluster.kill_processes(added_nodes)
    # Thinning may remove any segment but the retained ones.
    for path in cluster.directory.glob("nodes/*/runs/*/state-*.segment"):
        path.unlink()
    cluster.restart_processes(added_nodes)
    for tick in (0, 50, 100, 150):
        wait_until(lambda tick=tick: call_throng("read", run, "--tick", tick).returncode == 0)
        assert run_throng("read", run, "--tick", tick) == run_throng("read", reference_run, "--tick", tick)


def test_a_download_continues_after_its_committed_ticks(cluster, scenario, reference_run, tmp_path):
    run = cluster.submit_run(scenario, "--wait")
    download = tmp_path / "download"
    run_throng("cluster", "download", run, "--output", download)
    # As if the process had ended before it stored the count of its last ticks.
    (download / "finished").unlink()
    shutil.rmtree(download / "committed")
    (download / "committed").mkdir()
    (download / "committed/123").touch()
    assert len(run_throng("digest", download).splitlines()) == 1 + 123
    run_throng("cluster", "download", run, "--output", download)
    assert export_run(download, tmp_path / "a.csv") == export_run(reference_run, tmp_path / "b.csv")

    other_run = cluster.submit_run(scenario, "--ticks", 1, "--wait")
    result = call_throng("cluster", "download", other_run, "--output", download)
    assert (result.returncode, "already holds a run" in result.stderr) == (EXIT_BAD_INPUT, True)


@pytest.mark.parametrize("tick_count", [123, 149])
def test_a_download_continues_at_a_thinned_tick(cluster, scenario, reference_run, tmp_path, tick_count):
    run = cluster.submit_run(scenario, "--retain-ticks", 60, "--wait")
    download = tmp_path / "download"
    run_throng("cluster", "download", run, "--output", download)
    (download / "finished").unlink()
    (count_file,) = (download / "committed").iterdir()
    count_file.rename(count_file.with_name(str(tick_count)))
    run_throng("cluster", "download", run, "--output", download)
    assert export_run(download, tmp_path / "a.csv") == export_run(reference_run, tmp_path / "b.csv")
    uploaded = run_throng("cluster", "upload", download, "--cluster", cluster.url).strip()
    assert describe_run(uploaded, (123, 149, 150)) == describe_run(run, (123, 149, 150))


def limit_file_size(size):
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test_a_download_continues_in_a_directory_without_manifest(cluster, scenario, reference_run, tmp_path):
    run = cluster.submit_run(scenario, "--wait")
    for name in ("catalog.bin", "world.bin"):
        arguments = ("cluster", "download", run, "--output", download := tmp_path / name)
        # SIGXFSZ ends the process within that file.
        set_limit = functools.partial(limit_file_size, (reference_run / name).stat().st_size // 2)
        subprocess.run(make_command(*arguments), preexec_fn=set_limit, capture_output=True, check=False)
        assert (download / "catalog.bin").exists()
        assert not (download / "run.json").exists()

        (download / "world.bin").write_text("another file")
        assert call_throng(*arguments).returncode == EXIT_BAD_INPUT
        (download / "world.bin").rename(download / "notes.txt")
        assert call_throng(*arguments).returncode == EXIT_BAD_INPUT
        (download / "notes.txt").unlink()
        run_throng(*arguments)
        assert run_throng("digest", download) == run_throng("digest", reference_run)


def test_no_command_writes_to_a_directory_that_is_being_created(cluster, scenario, reference_run, tmp_path):
    run = cluster.submit_run(scenario, "--wait")
    (directory := tmp_path / "run").mkdir()
    download = ("cluster", "download", run)

    def assert_refused(*arguments):
        paths = list(directory.iterdir())
        result = call_throng(*arguments, "--output", directory)
        assert (result.returncode, "is locked" in result.stderr) == (EXIT_BAD_INPUT, True), result.stderr
        assert list(directory.iterdir()) == paths

    # The lock and the files of a live create_run_directory.
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert_refused(*download)
        assert_refused("run", scenario)
        assert_refused("reference", scenario)
        assert_refused("fork", reference_run, "--tick", 1)
        shutil.copy(reference_run / "catalog.bin", directory)
        assert_refused(*download)
    finally:
        os.close(descriptor)
    run_throng(*download, "--output", directory)
    assert run_throng("digest", directory) == run_throng("digest", reference_run)


def test_a_failed_write_leaves_the_output_directory_empty(scenario, reference_run, tmp_path):
    def set_limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        limit_file_size((reference_run / "world.bin").stat().st_size // 2)

    command = make_command("reference", scenario, "--output", tmp_path / "run")
    assert subprocess.run(command, preexec_fn=set_limit, capture_output=True, check=False).returncode != 0
    assert list((tmp_path / "run").iterdir()) == []


def test_a_download_waits_for_unreachable_ticks(cluster, scenario, reference_run, tmp_path):
    run = cluster.submit_run(scenario, "--wait")
    cluster.wait_for_replication()
    # The history stays readable, while no node has the records.
    paths = list(cluster.directory.glob("nodes/*/runs/*/state-*.segment"))
    nodes = cluster.list_processes("node")
    cluster.kill_processes(nodes)
    for path in paths:
        path.rename(path.with_suffix(".hidden"))
    cluster.restart_processes(nodes)
    command = make_command("cluster", "download", run, "--output", tmp_path / "download")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as download:
        assert "waiting up to 120 s" in download.stderr.readline()
        wait_until(lambda: all(node["pid"] for node in cluster.list_processes("node")))
        nodes = cluster.list_processes("node")
        cluster.kill_processes(nodes)
        for path in paths:
            path.with_suffix(".hidden").replace(path)
        cluster.restart_processes(nodes)
        _, log = download.communicate()
    assert download.returncode == 0, log
    assert describe_run(tmp_path / "download") == describe_run(reference_run)


def test_an_unfinished_run_is_copied_once_it_is_cancelled(cluster, long_scenario, tmp_path):
    run = cluster.submit_run(long_scenario, "--rate", 2)
    cluster.wait_for_ticks(run, 3)
    arguments = ("cluster", "download", run, "--output", tmp_path / "download")
    assert call_throng(*arguments).returncode == EXIT_UNAVAILABLE
    run_throng("cluster", "cancel", run)
    run_throng(*arguments)
    uploaded = run_throng("cluster", "upload", tmp_path / "download", "--cluster", cluster.url).strip()
    assert cluster.get_run_status(uploaded)["state"] == "cancelled"
    assert run_throng("digest", uploaded) == run_throng("digest", run)


def test_an_interrupted_upload_is_continued_only_from_its_own_directory(cluster, scenario, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    run_throng("run", scenario, "--ticks", 20, "--output", first)
    shutil.copytree(first, second)

    def make_arguments(directory):
        return ("cluster", "upload", directory, "--cluster", cluster.url, "--name", directory.name)

    # Without its records, the upload waits after it has listed its run.
    paths = list(first.glob("nodes/*/runs/*/state-*.segment"))
    for path in paths:
        path.rename(path.with_suffix(".hidden"))
    with subprocess.Popen(make_command(*make_arguments(first))) as upload:
        try:
            (interrupted,) = wait_until(
                lambda: [run for run in cluster.get_status()["runs"] if "upload" in run["waiting_reason"]]
            )
        finally:
            upload.kill()
    for path in paths:
        path.with_suffix(".hidden").rename(path)
    assert cluster.get_run_status(run_throng(*make_arguments(second)).strip())["name"] == "second"
    cluster.kill_processes([cluster.find_leader()])
    assert run_throng(*make_arguments(first)).strip().endswith(interrupted["run"])
    assert [run["state"] for run in cluster.get_status()["runs"]] == ["finished", "finished"]


@pytest.mark.parametrize("damage", ["reference", "world"])
def test_an_unusable_directory_is_refused(cluster, reference_run, scenario, tmp_path, damage):
    directory = reference_run
    if damage == "world":
        directory = tmp_path / "run"
        run_throng("run", scenario, "--ticks", 2, "--output", directory)
        (directory / "world.bin").write_bytes((directory / "world.bin").read_bytes()[:-1])
    result = call_throng("cluster", "upload", directory, "--cluster", cluster.url)
    assert (result.returncode, damage in result.stderr) == (EXIT_BAD_INPUT, True)
    assert json.loads(run_throng("cluster", "list", "--json", "--cluster", cluster.url)) == []
