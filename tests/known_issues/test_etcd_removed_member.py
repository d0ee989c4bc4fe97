"""One of three etcd members whose ID a recovery has removed."""

import contextlib
import subprocess
import tempfile
from pathlib import Path

import pytest
from throng_cli import make_command, wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd exits, and only its next start joins")
def test_it_joins_although_it_starts_before_the_recovered_member():
    with contextlib.ExitStack() as stack:
        # The path of a socket has at most 107 bytes.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
        urls = ",".join(f"unix://{directory}/a/b/etcd-{index}:0" for index in range(3))

        def start_member(index, *options):
            arguments = ["--members", urls, "--index", index, "--data-dir", directory / str(index), *options]
            member = stack.enter_context(subprocess.Popen(make_command("etcd", *arguments)))
            stack.callback(member.kill)
            return member

        members = [start_member(index, "--bootstrap") for index in range(2)]
        databases = [directory / f"{index}/member/snap/db" for index in range(2)]
        wait_until(lambda: all(path.exists() and b"clientURLs" in path.read_bytes() for path in databases))
        for member in members:
            member.kill()
            member.wait()
        start_member(1, "--recover").wait(120)
        survivor = start_member(0)
        wait_until(lambda: Path(f"/proc/{survivor.pid}/comm").read_text() == "etcd\n")
        start_member(1)
        wait_until(lambda: survivor.poll() is not None or (directory / "0/member.replaced").exists())
        assert survivor.poll() is None
