"""Open bugs of run directories and their transfers. Only the last assertion of each test may fail."""

import json
import os
import resource
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng, make_command, run_throng, start_cluster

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue J3")
def test_an_upload_with_the_world_of_another_scenario_is_refused(small_cluster, scenario, tmp_path):
    directory = write_short_run(scenario, tmp_path / "run")
    (tmp_path / "room.yaml").write_text(ROOM_SCENARIO)
    other_directory = write_short_run(tmp_path / "room.yaml", tmp_path / "other")
    manifest, other_manifest = (
        json.loads((path / "run.json").read_text()) for path in (directory, other_directory)
    )
    manifest["definition"]["world_hash"] = other_manifest["definition"]["world_hash"]
    del manifest["checksum"]
    (directory / "run.json").write_text(json.dumps(manifest))
    (other_directory / "world.bin").replace(directory / "world.bin")
    result = call_throng("cluster", "upload", directory, "--cluster", small_cluster.url)
    if result.returncode not in (0, EXIT_BAD_INPUT):
        raise RuntimeError(result.stderr)
    assert result.returncode == EXIT_BAD_INPUT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue J7")
def test_a_run_directory_of_the_first_release_can_be_uploaded(small_cluster, tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "data/first-release.tar.xz") as archive:
        archive.extractall(tmp_path, [member for member in archive if member.name.startswith("fork")])
    result = call_throng("cluster", "upload", tmp_path / "fork", "--cluster", small_cluster.url)
    if result.returncode != 0 and "the world file fails its checksum" not in result.stderr:
        raise RuntimeError(result.stderr)
    assert result.returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue repeated-download-ignores-damage")
def test_a_repeated_download_repairs_or_reports_a_truncated_segment(small_cluster, scenario, tmp_path):
    run = small_cluster.submit_run(scenario, "--ticks", 20, "--wait")
    directory = tmp_path / "download"
    run_throng("cluster", "download", run, "--output", directory)
    for path in directory.glob("nodes/*/runs/*/state-*.segment"):
        os.truncate(path, path.stat().st_size // 2)
    is_reported = call_throng("cluster", "download", run, "--output", directory).returncode != 0
    assert is_reported or call_throng("read", directory, "--tick", 20).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue J10")
def test_a_command_that_was_killed_while_it_created_its_directory_can_be_repeated(
    scenario, reference_run, tmp_path
):
    def limit_file_size():
        # SIGXFSZ ends the process within world.bin, without any cleanup.
        size = (reference_run / "world.bin").stat().st_size // 2
        resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    arguments = ("reference", scenario, "--ticks", 5, "--output", tmp_path / "run")
    subprocess.run(make_command(*arguments), preexec_fn=limit_file_size, capture_output=True, check=False)
    result = call_throng(*arguments)
    if result.returncode != 0 and "is not an empty directory" not in result.stderr:
        raise RuntimeError(result.stderr)
    assert result.returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue report-of-run-without-ticks")
def test_the_report_of_a_stopped_directory_without_ticks_is_bad_input(scenario, tmp_path):
    directory = write_short_run(scenario, tmp_path / "run")
    # As if the process had been killed before its first commit.
    (directory / "finished").unlink()
    shutil.rmtree(directory / "nodes")
    (count_file,) = (directory / "committed").iterdir()
    count_file.rename(count_file.with_name("0"))
    assert call_throng("report", directory).returncode == EXIT_BAD_INPUT
