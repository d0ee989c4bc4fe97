"""The record of a check: one JSON object per line, with a `type`, and `start` and `end` in Unix seconds.

run      A run that the system acknowledged: `run` and its `definition` (scenario, seed, last_tick, closures
         and, optionally, retained_tick_count).
request  `operation`, `run`, `parameters`, `status` (an exit status; null after a timeout), and `answer` or
         `error`. With `is_required`, it may not be refused.
fault    From the injection of fault `name` until commits have resumed; `error` if they have not.
halt     While a side was cut off, it reached `tick`, and was not allowed to exceed `max_tick`.
end      `stray_pids`, the processes that outlived the cluster.
"""

import csv
import hashlib
import json
import struct
import threading
import time
from pathlib import Path

ENTITY_FORMAT = struct.Struct("<Iiiihh19xB")
KIND_MASK = 3
VEHICLE_KIND = 1
# The ticks that an `http_summaries` request asks for.
SUMMARY_COUNT = 8


class Record:
    """Thread-safe; each entry is in the file when `add_entry` returns."""

    def __init__(self, path: Path):
        self.path = path
        self.lock = threading.Lock()

    def add_entry(self, entry_type, start=None, **fields):
        end = time.time()
        line = json.dumps({"type": entry_type, "start": start or end, "end": end, **fields})
        with self.lock, self.path.open("a") as file:
            file.write(line + "\n")


def read_record(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def summarize_rows(rows):
    """What the record keeps of a large table: any change of a row, or of their order, changes it."""
    return {"row_count": len(rows), "sha256": hashlib.sha256("\n".join(rows).encode()).hexdigest()}


def summarize_agents(rows):
    """The same for CSV rows that start with an agent's ID."""
    return summarize_rows(rows) | {"id_count": len({row.partition(",")[0] for row in rows})}


def summarize_digests(text):
    """The output of `throng digest`."""
    rows = text.splitlines()[1:]
    counts = (map(int, row.split(",")[1:4]) for row in rows)
    unbalanced_count = sum(agents != births - removals for agents, births, removals in counts)
    return summarize_rows(rows) | {"tick_count": len(rows), "unbalanced_count": unbalanced_count}


def summarize_regions(text):
    """The output of `throng regions`."""
    rows = list(csv.DictReader(text.splitlines()))
    return {
        "agent_count": sum(int(row["agent_count"]) for row in rows),
        "region_count": len(rows),
        "key_count": len({row["key"] for row in rows}),
        "epoch_count": len({row["epoch"] for row in rows}),
        "single_host_count": sum(row["host"] == row["replica_host"] for row in rows),
    }


def decode_entities(body, frame):
    """The agents of an `entities.bin` as `id,x,y,z,vx,vy`, in millimetres and millimetres per tick."""
    return [
        f"{agent_id},{x + frame['origin_x_mm']},{y + frame['origin_y_mm']},{z},{vx},{vy}"
        for agent_id, x, y, z, vx, vy, flags in ENTITY_FORMAT.iter_unpack(body)
        if flags & KIND_MASK <= VEHICLE_KIND
    ]
