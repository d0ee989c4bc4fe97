"""The disk reserve of a local cluster on a very small disk."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import socket
import subprocess
import time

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd preallocates log files of 64 MB")
def test_every_member_can_preallocate_a_log_file_within_the_reserve(tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=480M", "tmpfs", tmp_path]).returncode != 0:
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
            usage = shutil.disk_usage(tmp_path)
            with (tmp_path / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, usage.free - usage.total // 8)

            def fill_first_log_file():
                append_to_etcd_log(url)
                return all((path / "1.tmp").exists() for path in directories)

            wait_until(fill_first_log_file)
            time.sleep(1)
            # A member that has failed here exits when its current file is full.
            assert are_files_preallocated("1.tmp")
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
