"""Upgrades, recoveries and restores of a local cluster on a nearly full disk."""

import contextlib
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from stored_release import extract_release
from throng_cli import call_throng, run_throng, start_cluster, wait_until

FIRST_RELEASE = Path(__file__).parents[1] / "data/first-release.tar.xz"


@pytest.fixture
def disk(tmp_path: Path) -> Iterator[Path]:
    path = tmp_path / "disk"
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900M", "tmpfs", path]).returncode != 0:
        pytest.skip("mounting a small file system requires root")
    yield path
    call_throng("cluster", "down", "--dir", path / "cluster")
    subprocess.run(["umount", "--lazy", path], check=True)


@contextlib.contextmanager
def fill_disk(disk: Path, free_megabytes: int) -> Iterator[None]:
    with (disk / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (free_megabytes << 20))
    yield
    (disk / "filler").unlink()


def check_definitions(cluster_directory: Path, expected_directory: Path) -> None:
    """Checks the number of runs in the first release's cluster, and the seed and closures of its fork."""
    fork_id = json.loads((expected_directory / "ids.json").read_text())["fork"]
    expected = json.loads((expected_directory / "fork-report.json").read_text())
    with start_cluster(cluster_directory) as cluster:
        report = json.loads(run_throng("report", f"{cluster.url}/runs/{fork_id}", "--json"))
        assert (report["seed"], report["closures"]) == (expected["seed"], expected["closures"])
        wait_until(lambda: len(cluster.get_status().get("runs", [])) == 3)


def test_a_recovery_on_a_full_disk_can_be_repeated(disk: Path) -> None:
    with extract_release(FIRST_RELEASE, disk):
        for member in (1, 2):
            shutil.rmtree(disk / f"cluster/etcd/{member}")
        with fill_disk(disk, 30):
            result = call_throng("cluster", "recover", "--dir", disk / "cluster")
        assert result.returncode != 0
        assert not list(disk.glob("cluster/etcd/*/member.before-recovery-*"))
        assert "the disk lacks the space" in result.stderr
        run_throng("cluster", "recover", "--dir", disk / "cluster")
        check_definitions(disk / "cluster", disk / "expected")
        assert not list(disk.glob("cluster/etcd/*/throng-import*"))


def test_a_recovery_skips_a_damaged_member(tmp_path: Path) -> None:
    with extract_release(FIRST_RELEASE, tmp_path):
        shutil.rmtree(tmp_path / "cluster/etcd/2")
        # The write also makes member 0 the first choice.
        for log in tmp_path.glob("cluster/etcd/0/member/wal/*.wal"):
            log.write_bytes(b"damaged" * 1000)
        run_throng("cluster", "recover", "--dir", tmp_path / "cluster")
        check_definitions(tmp_path / "cluster", tmp_path / "expected")


def test_a_restore_needs_no_space_for_the_preallocated_logs(disk: Path, scenario: Path) -> None:
    with start_cluster(disk / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 5, "--wait")
        digests = run_throng("digest", run)
        wait_until(lambda: len(list(disk.glob("cluster/etcd/*/member/throng.json"))) == 3)
    for member in disk.glob("cluster/etcd/*/member"):
        original = member.rename(member.with_name("original"))
        subprocess.run(["cp", "-a", "--sparse=never", original, member], check=True)
        shutil.rmtree(original)
    with fill_disk(disk, 100), start_cluster(disk / "cluster") as cluster:
        logs = list(disk.glob("cluster/etcd/*/member.replaced/wal/*.wal"))
        assert [(log.stat().st_size, log.stat().st_blocks * 512 < 10**7) for log in logs] == [
            (64 * 10**6, True)
        ] * 3
        assert run_throng("digest", f"{cluster.url}/runs/{run.rpartition('/')[2]}") == digests


def upgrade_and_move(disk: Path, target: Path) -> None:
    """Starts the first release's cluster with full nodes, and copies it to `target`."""
    with extract_release(FIRST_RELEASE, disk):
        with fill_disk(disk, 280), start_cluster(disk / "cluster") as cluster:
            wait_until(lambda: len(list(cluster.directory.glob("nodes/*/runs/*/manifest"))) == 9)
            wait_until(lambda: len(list(cluster.directory.glob("etcd/*/member/throng.json"))) == 3)
            wait_until(
                lambda: [node["state"] for node in cluster.get_status().get("nodes", [])] == ["disk_full"] * 3
            )
        subprocess.run(["cp", "-a", disk / "cluster", target], check=True)


def test_a_cluster_that_was_upgraded_on_a_full_disk_can_be_moved(disk: Path, tmp_path: Path) -> None:
    upgrade_and_move(disk, tmp_path / "moved")
    check_definitions(tmp_path / "moved", disk / "expected")


def remove_manifests(cluster_directory: Path) -> None:
    for path in cluster_directory.glob("nodes/*/runs/*/manifest"):
        path.unlink()


def test_a_fork_with_a_reference_and_no_announcement_is_inferred(disk: Path, tmp_path: Path) -> None:
    upgrade_and_move(disk, tmp_path / "moved")
    remove_manifests(tmp_path / "moved")
    fork_id = json.loads((disk / "expected/ids.json").read_text())["fork"]
    with start_cluster(tmp_path / "moved") as cluster:
        run_throng("cluster", "recover", "--cluster", cluster.url)
        digests = run_throng("digest", f"{cluster.url}/runs/{fork_id}")
    assert digests == (disk / "expected/fork-digest.csv").read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue move-from-full-disk")
def test_a_cluster_whose_nodes_stored_nothing_since_the_upgrade_can_be_moved(
    disk: Path, tmp_path: Path
) -> None:
    upgrade_and_move(disk, tmp_path / "moved")
    remove_manifests(tmp_path / "moved")
    with start_cluster(tmp_path / "moved") as cluster:
        run_throng("cluster", "recover", "--cluster", cluster.url)
    check_definitions(tmp_path / "moved", disk / "expected")


def test_a_recovery_whose_other_members_did_not_start_imports_again(disk: Path) -> None:
    with extract_release(FIRST_RELEASE, disk):
        directories = [disk / f"cluster/etcd/{member}" for member in (1, 2)]
        for directory in directories:
            shutil.rmtree(directory)
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", directory], check=True)
        result = call_throng("cluster", "recover", "--dir", disk / "cluster")
        run_throng("cluster", "down", "--dir", disk / "cluster")
        subprocess.run(["umount", "--lazy", *directories], check=True)
        assert result.returncode != 0
        remove_manifests(disk / "cluster")
        run_throng("cluster", "recover", "--dir", disk / "cluster")
        check_definitions(disk / "cluster", disk / "expected")


def test_a_recovery_imports_members_that_a_failed_start_has_described(tmp_path: Path) -> None:
    with extract_release(FIRST_RELEASE, tmp_path):
        directory = tmp_path / "cluster"
        # A node exits if its data directory is a file, which ends the start.
        (directory / "nodes/3").touch()
        assert call_throng("cluster", "up", "--dir", directory, "--nodes", 4).returncode != 0
        (directory / "nodes/3").unlink()
        remove_manifests(directory)
        # The state after a brief quorum.
        descriptor = {"peer_url": "unix://peer:0", "peer_urls": [], "store_id": "1", "creation_time_ns": 0}
        (directory / "etcd/0/member/throng.json").write_text(json.dumps(descriptor))
        for member in (1, 2):
            shutil.rmtree(directory / f"etcd/{member}")
        run_throng("cluster", "recover", "--dir", directory)
        check_definitions(directory, tmp_path / "expected")
        assert not list(directory.glob("etcd/*/member/import-pending"))
