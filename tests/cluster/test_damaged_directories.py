"""Run directories that are damaged, incomplete or of an earlier release, and their transfers."""

import fcntl
import json
import os
import resource
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest
from throng_cli import EXIT_BAD_INPUT, EXIT_UNAVAILABLE, call_throng, make_command, run_throng, start_cluster

ROOM_SCENARIO = """
version: 1
duration: 10
levels: [{id: ground, walkable: "POLYGON ((0 0, 4 0, 4 4, 0 4, 0 0))"}]
exits: [{id: door, area: "POLYGON ((0 0, 1 0, 1 4, 0 4, 0 0))"}]
groups: [{id: visitor, area: "POLYGON ((2 0, 4 0, 4 4, 2 4, 2 0))", count: 1}]
"""


@pytest.fixture
def small_cluster(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as started:
        yield started
    shutil.rmtree(started.directory / "etcd")


def write_short_run(scenario, directory):
    run_throng("run", scenario, "--ticks", 5, "--nodes", 2, "--threads", 1, "--output", directory)
    return directory


@pytest.mark.parametrize("names", [["world.bin"], ["world.bin", "catalog.bin"]])
def test_an_upload_with_the_world_of_another_scenario_is_refused(small_cluster, scenario, tmp_path, names):
    directory = write_short_run(scenario, tmp_path / "run")
    (tmp_path / "room.yaml").write_text(ROOM_SCENARIO)
    other_directory = write_short_run(tmp_path / "room.yaml", tmp_path / "other")
    manifest, other_manifest = (
        json.loads((path / "run.json").read_text()) for path in (directory, other_directory)
    )
    manifest["definition"]["world_hash"] = other_manifest["definition"]["world_hash"]
    del manifest["checksum"], manifest["catalog_checksum"]
    (directory / "run.json").write_text(json.dumps(manifest))
    for name in names:
        (other_directory / name).replace(directory / name)
    result = call_throng("cluster", "upload", directory, "--cluster", small_cluster.url)
    expected = "does not belong to its world" if "catalog.bin" in names else "is not the run's world file"
    assert (result.returncode, expected in result.stderr) == (EXIT_BAD_INPUT, True), result.stderr


def test_a_run_directory_of_the_first_release_can_be_uploaded(small_cluster, tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "data/first-release.tar.xz") as archive:
        archive.extractall(tmp_path, [member for member in archive if member.name.startswith("fork")])
    run = run_throng("cluster", "upload", tmp_path / "fork", "--cluster", small_cluster.url).strip()
    assert run_throng("digest", run) == run_throng("digest", tmp_path / "fork")
    assert run_throng("read", run, "--tick", 1) == run_throng("read", tmp_path / "fork", "--tick", 1)


def test_a_repeated_download_repairs_damaged_files(small_cluster, scenario, tmp_path):
    run = small_cluster.submit_run(scenario, "--ticks", 20, "--wait")
    directory = tmp_path / "download"
    run_throng("cluster", "download", run, "--output", directory)
    world = (directory / "world.bin").read_bytes()
    for pattern in ("nodes/*/runs/*/state-*.segment", "nodes/*/runs/*/history-*.segment", "world.bin"):
        for path in directory.glob(pattern):
            os.truncate(path, path.stat().st_size // 2)
        run_throng("cluster", "download", run, "--output", directory)
        assert run_throng("read", directory, "--tick", 20) == run_throng("read", run, "--tick", 20)
        assert run_throng("report", directory, "--json") == run_throng("report", run, "--json")
        assert (directory / "world.bin").read_bytes() == world
    segments = sorted(directory.glob("nodes/*/runs/*/*.segment"))
    run_throng("cluster", "download", run, "--output", directory)
    assert sorted(directory.glob("nodes/*/runs/*/*.segment")) == segments


@pytest.mark.parametrize("command", ["reference", "run"])
def test_a_command_that_was_killed_while_it_created_its_directory_can_be_repeated(
    scenario, reference_run, tmp_path, command
):
    def limit_file_size():
        # SIGXFSZ ends the process within world.bin, without any cleanup.
        size = (reference_run / "world.bin").stat().st_size // 2
        resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    arguments = (command, scenario, "--ticks", 5, "--output", tmp_path / "run")
    subprocess.run(make_command(*arguments), preexec_fn=limit_file_size, capture_output=True, check=False)
    assert (tmp_path / "run/catalog.bin").exists()
    assert not (tmp_path / "run/run.json").exists()
    (tmp_path / "run/committed").mkdir()
    (tmp_path / "run/committed/notes.txt").write_text("another file")
    assert call_throng(*arguments).returncode == EXIT_BAD_INPUT
    (tmp_path / "run/committed/notes.txt").unlink()
    run_throng(*arguments)


def test_a_fork_that_was_killed_after_it_linked_its_parent_can_be_repeated(reference_run, tmp_path):
    directory = tmp_path / "fork"
    shutil.copytree(reference_run / "nodes", directory / "nodes")
    shutil.copy(reference_run / "catalog.bin", directory)
    arguments = ("fork", reference_run, "--tick", 290, "--output", directory)
    # A segment that is no link may be the only copy of another run.
    assert call_throng(*arguments).returncode == EXIT_BAD_INPUT
    shutil.rmtree(directory / "nodes")
    shutil.copytree(reference_run / "nodes", directory / "nodes", copy_function=os.link)
    run_throng(*arguments)
    assert run_throng("digest", directory) == run_throng("digest", reference_run)


def test_the_report_of_a_stopped_directory_without_ticks_is_bad_input(scenario, tmp_path):
    directory = write_short_run(scenario, tmp_path / "run")
    # As if the process had been killed before its first commit.
    (directory / "finished").unlink()
    shutil.rmtree(directory / "nodes")
    (count_file,) = (directory / "committed").iterdir()
    count_file.rename(count_file.with_name("0"))
    commands = [("report", directory), ("read", directory, "--tick", 0)]
    commands.append(("export", directory, "--format", "csv", "--output", tmp_path / "run.csv"))
    assert [call_throng(*command).returncode for command in commands] == [EXIT_BAD_INPUT] * 3
    with (directory / "run.lock").open("w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        assert call_throng("report", directory).returncode == EXIT_UNAVAILABLE
