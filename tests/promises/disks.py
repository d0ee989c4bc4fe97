"""Damages and inspects data directories, by the layout of docs/formats.md."""

import contextlib
import itertools
import os
import shutil
import struct
from pathlib import Path

FRAME_PREFIX = struct.Struct("<4sIQIIIIQQ")


def list_data_files(directory):
    return sorted([*Path(directory).rglob("*.segment"), *Path(directory).glob("worlds/*.bin")])


def replace_contents(directory, source=None):
    """Empties `directory`, which may be a mount point, and copies `source` into it."""
    for path in Path(directory).iterdir():
        (shutil.rmtree if path.is_dir() else os.unlink)(path)
    if source:
        shutil.copytree(source, directory, dirs_exist_ok=True)


def list_file_versions(directories, run_ids):
    paths = (path for item in directories for run in run_ids for path in Path(item, "runs", run).glob("*"))
    return {(path, (status := path.stat()).st_ino, status.st_size) for path in paths}


def copy_runs(directories, run_ids, destination):
    """Copies the runs' files from `directories`, by node ID. Returns False if one has changed meanwhile."""
    replace_contents(destination)
    try:
        versions = list_file_versions(directories.values(), run_ids)
        for (node, directory), run_id in itertools.product(directories.items(), run_ids):
            if (source := Path(directory, "runs", run_id)).exists():
                shutil.copytree(source, Path(destination, str(node), "runs", run_id))
        return versions == list_file_versions(directories.values(), run_ids)
    except (FileNotFoundError, shutil.Error):
        return False


def truncate_files(directory, generator):
    for path in list_data_files(directory):
        os.truncate(path, generator.randint(0, path.stat().st_size))


def flip_bits(directory, generator):
    """Writes in place, so that a process may append to the files meanwhile."""
    for path in list_data_files(directory):
        with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            size = path.stat().st_size
            for _ in range(size // 20_000 + 1 if size else 0):
                offset = generator.randrange(size)
                value = os.pread(file.fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)
                os.pwrite(file.fileno(), bytes([value]), offset)


def find_last_stored_tick(directories, run_id):
    """The highest tick of which any of the nodes' `directories` has a frame of state, or -1."""
    last_tick = -1
    for directory in directories:
        for path in Path(directory, "runs", run_id).glob("state-*.segment"):
            content = path.read_bytes()
            offset = 0
            while (offset := content.find(b"THF\x02", offset)) >= 0:
                with contextlib.suppress(struct.error):
                    _, _, run, _, tick, *_ = FRAME_PREFIX.unpack_from(content, offset)
                    if run == int(run_id, 16):
                        last_tick = max(last_tick, tick)
                offset += 1
    return last_tick


def list_processes_using(directory):
    """The IDs of the processes whose command line names a path in `directory`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if os.fsencode(f"{directory}/") in path.read_bytes():
                pids.append(int(path.parent.name))
    return pids
