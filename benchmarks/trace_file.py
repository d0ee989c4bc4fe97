"""Reads the files in THRONG_TRACE_DIR; src/base/trace.h defines their events."""

from enum import IntEnum
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Events = NDArray[np.void]
Integers = NDArray[np.int64]

EVENT_TYPE = np.dtype(
    [
        ("kind", "<u2"),
        ("detail", "<u2"),
        ("tick", "<u4"),
        ("value", "<u4"),
        ("delay_us", "<u4"),
        ("duration_us", "<u4"),
        ("cpu_time_us", "<u4"),
        ("time_us", "<i8"),
    ]
)
EXECUTOR_NAMES = ("compute", "disk", "read", "small read", "tables", "large read", "searches")


class Kind(IntEnum):
    GRAPH_TASK = 0
    EXECUTOR_TASK = 1
    GENERATION = 2
    SEND = 3
    RECEIVE = 4
    TICK_END = 5
    OPEN_LIMIT = 6
    MAP = 7
    COUNTER = 8


class Cause(IntEnum):
    CREATION = 0
    DEPENDENCY = 1
    RELEASE = 2


class Limit(IntEnum):
    OPEN_TICK_COUNT = 0
    HORIZON = 1
    TABLE = 2
    NO_REGIONS = 3


class Counter(IntEnum):
    MACHINE_BUSY = 0
    MACHINE_STEAL = 1
    MACHINE_TOTAL = 2
    PROCESS = 3
    EVENT_LOOP = 4


class Trace:
    """One process's events, by kind and in the order of time."""

    def __init__(self, path: Path, start_time_us: int = 0, end_time_us: int = 2**62) -> None:
        event_count = path.stat().st_size // EVENT_TYPE.itemsize
        events = np.memmap(path, EVENT_TYPE, "r", shape=event_count)
        self.generations = np.array(events[events["kind"] == Kind.GENERATION])
        self.node = int(self.generations["detail"][0]) if len(self.generations) else None
        first_index, end_index = np.searchsorted(events["time_us"], [start_time_us, end_time_us])
        selected = np.asarray(events[first_index:end_index])
        self.events: dict[Kind, Events] = {kind: selected[selected["kind"] == kind] for kind in Kind}
        self.times: dict[Kind, Integers] = {kind: self.events[kind]["time_us"].copy() for kind in Kind}

    def find_last_index(self, kind: Kind, time_us: int) -> int:
        """Of the last event of `kind` up to `time_us`, or -1."""
        return int(self.times[kind].searchsorted(time_us, "right")) - 1

    def list_generations(self, kind: Kind) -> Integers:
        """The generation of each event of `kind`."""
        indices = np.searchsorted(self.generations["time_us"], self.times[kind], "right") - 1
        return self.generations["value"][indices].astype(np.int64)

    def measure_counter(self, counter: Counter) -> float:
        """The counter's increase, in seconds."""
        events = self.events[Kind.COUNTER]
        return float(np.diff(events["value"][events["detail"] == counter]).sum()) / 1e3
