"""Extracts the archives of what earlier releases stored."""

import contextlib
import json
import shutil
import tarfile

from throng_cli import call_throng


@contextlib.contextmanager
def extract_release(archive_path, directory):
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    # Copies that run at the same time must not share the stored ports.
    config_path = directory / "cluster/cluster.json"
    config_path.write_text(json.dumps(json.loads(config_path.read_text()) | {"ports": [0] * 7}))
    yield
    call_throng("cluster", "down", "--dir", directory / "cluster")
    shutil.rmtree(directory / "cluster/etcd", ignore_errors=True)
