"""A local cluster whose etcd lacks space."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import socket
import subprocess

import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng, start_cluster, wait_until


def call_etcd(cluster, method, request):
    """Returns whether the first member has executed the request."""
    command = cluster.list_processes("etcd")[0]["command"]
    connection = http.client.HTTPConnection("localhost")
    with (
        socket.socket(socket.AF_UNIX) as connection.sock,
        contextlib.suppress(OSError, http.client.HTTPException),
    ):
        connection.sock.connect(command[command.index("--members") + 1].split(",")[0].removeprefix("unix://"))
        connection.request("POST", f"/v3/{method}", json.dumps(request))
        return connection.getresponse().status == 200
    return False


def append_to_etcd_log(cluster):
    """Sends a transaction of 1 MB that changes nothing, in place of many lease renewals."""
    key = base64.b64encode(bytes(10**6)).decode()
    call_etcd(cluster, "kv/txn", {"success": [{"request_delete_range": {"key": key}}]})


def test_a_cluster_that_was_stopped_during_a_space_alarm_starts(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        alarm = {"action": "ACTIVATE", "memberID": "1", "alarm": "NOSPACE"}
        wait_until(lambda: call_etcd(cluster, "maintenance/alarm", alarm))
    with start_cluster(tmp_path / "cluster") as cluster:
        cluster.submit_run(scenario, "--ticks", 5, "--wait")


def test_no_cluster_is_created_on_a_disk_that_is_too_small_for_etcd(tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=480M", "tmpfs", tmp_path]).returncode != 0:
        pytest.skip("mounting a small file system requires root")
    try:
        result = call_throng("cluster", "up", "--dir", tmp_path / "cluster")
        assert result.returncode == EXIT_BAD_INPUT
        assert "needs at least 670 MB" in result.stderr
    finally:
        call_throng("cluster", "down", "--dir", tmp_path / "cluster")
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_every_member_can_preallocate_a_log_file_within_the_reserve(tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=640M", "tmpfs", tmp_path]).returncode != 0:
        pytest.skip("mounting a small file system requires root")
    try:
        with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
            directories = [cluster.directory / f"etcd/{member}/member/wal" for member in range(3)]

            def are_files_preallocated(name):
                return all(
                    (path / name).exists() and (path / name).stat().st_size > 0 for path in directories
                )

            wait_until(lambda: are_files_preallocated("0.tmp"))
            with (tmp_path / "filler").open("wb") as filler:
                usage = shutil.disk_usage(tmp_path)
                os.posix_fallocate(filler.fileno(), 0, usage.free - usage.total // 3)
            wait_until(
                lambda: [node["state"] for node in cluster.get_status().get("nodes", [])] == ["disk_full"] * 2
            )

            def fill_first_log_file():
                append_to_etcd_log(cluster)
                return all((path / "1.tmp").exists() for path in directories)

            wait_until(fill_first_log_file)
            # A member that has failed here exits when its current file is full.
            wait_until(lambda: are_files_preallocated("1.tmp"))
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
