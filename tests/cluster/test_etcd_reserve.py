"""The disk reserve of a local cluster on a very small disk."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import socket
import subprocess

import pytest
from throng_cli import start_cluster, wait_until


def append_to_etcd_log(url):
    """Sends a transaction of 1 MB that changes nothing, in place of many lease renewals."""
    body = json.dumps(
        {"success": [{"request_delete_range": {"key": base64.b64encode(bytes(10**6)).decode()}}]}
    )
    connection = http.client.HTTPConnection("localhost")
    with (
        socket.socket(socket.AF_UNIX) as connection.sock,
        contextlib.suppress(OSError, http.client.HTTPException),
    ):
        connection.sock.connect(url.removeprefix("unix://"))
        connection.request("POST", "/v3/kv/txn", body)
        connection.getresponse().read()


def test_every_member_can_preallocate_a_log_file_within_the_reserve(tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=704M", "tmpfs", tmp_path]).returncode != 0:
        pytest.skip("mounting a small file system requires root")
    try:
        with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
            command = cluster.list_processes("etcd")[0]["command"]
            url = command[command.index("--members") + 1].split(",")[0]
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
                append_to_etcd_log(url)
                return all((path / "1.tmp").exists() for path in directories)

            wait_until(fill_first_log_file)
            # A member that has failed here exits when its current file is full.
            wait_until(lambda: are_files_preallocated("1.tmp"))
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
