"""Follows the chain of tasks and messages that ended a tick back through the traces of all nodes."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from trace_file import Cause, Integers, Kind, Limit, Trace

PHASE_SHIFT = 28


def list_message_keys(
    trace: Trace, kind: Kind, receivers: Integers | int, senders: Integers | int
) -> Integers:
    """Equal for the sending and the receipt of a message."""
    generations = trace.list_generations(kind) & 0x7FF
    return generations << 52 | trace.events[kind]["tick"].astype(np.int64) << 32 | senders << 16 | receivers


class Messages:
    """The messages between the nodes, and the offsets of their clocks."""

    def __init__(self, traces: Mapping[int, Trace]) -> None:
        keys = np.concatenate(
            [
                list_message_keys(trace, Kind.SEND, trace.events[Kind.SEND]["detail"].astype(np.int64), node)
                for node, trace in traces.items()
            ]
        )
        order = np.argsort(keys)
        keys, times = keys[order], np.concatenate([t.times[Kind.SEND] for t in traces.values()])[order]
        # By receiver and index of its RECEIVE event; zero if the sending is not in the traces.
        self.send_times: dict[int, Integers] = {}
        least_delays: dict[tuple[int, int], int] = {}
        for node, trace in traces.items():
            senders = trace.events[Kind.RECEIVE]["detail"].astype(np.int64)
            received_keys = list_message_keys(trace, Kind.RECEIVE, node, senders)
            indices = np.searchsorted(keys, received_keys).clip(max=len(keys) - 1)
            self.send_times[node] = np.where(keys[indices] == received_keys, times[indices], 0)
            delays = trace.times[Kind.RECEIVE] - self.send_times[node]
            for sender in np.unique(senders[self.send_times[node] > 0]):
                least_delays[int(sender), node] = int(delays[senders == sender].min())
        self.offsets = estimate_clock_offsets(list(traces), least_delays)

    def list_delays(self, traces: Mapping[int, Trace]) -> Integers:
        """From the sender's event loop to the receiver's."""
        offsets = np.zeros(max(traces) + 1, np.int64)
        offsets[list(self.offsets)] = list(self.offsets.values())
        delays = []
        for node, trace in traces.items():
            is_known = self.send_times[node] > 0
            send_times = (
                self.send_times[node][is_known] - offsets[trace.events[Kind.RECEIVE]["detail"][is_known]]
            )
            delays.append(trace.times[Kind.RECEIVE][is_known] - offsets[node] - send_times)
        return np.concatenate(delays)


def estimate_clock_offsets(nodes: list[int], least_delays: Mapping[tuple[int, int], int]) -> dict[int, int]:
    """Assumes that the fastest messages between two nodes take equally long in both directions."""
    pairs = [pair for pair in least_delays if pair[::-1] in least_delays]
    matrix = np.zeros((len(pairs), len(nodes)))
    for row, (sender, receiver) in enumerate(pairs):
        matrix[row, [nodes.index(sender), nodes.index(receiver)]] = -1, 1
    differences = [(least_delays[pair] - least_delays[pair[::-1]]) / 2 for pair in pairs]
    return dict(zip(nodes, map(int, np.linalg.lstsq(matrix, differences)[0]), strict=True))


@dataclass
class CriticalPath:
    times_us: dict[str, int] = field(default_factory=lambda: defaultdict(int))
    node_times_us: dict[int, int] = field(default_factory=lambda: defaultdict(int))
    phase_times_us: dict[int, int] = field(default_factory=lambda: defaultdict(int))
    message_count: int = 0

    def add_time(self, name: str, node: int, time_us: int) -> None:
        self.times_us[name] += time_us
        self.node_times_us[node] += time_us


def find_task_before(trace: Trace, time_us: int, tick: int) -> int:
    """The index of the last task of `tick` that ended by `time_us`, or else of any task."""
    search_count = 2000
    end_index = trace.find_last_index(Kind.GRAPH_TASK, time_us) + 1
    first_index = max(end_index - search_count, 0)
    matches = np.flatnonzero(trace.events[Kind.GRAPH_TASK]["tick"][first_index:end_index] == tick)
    return first_index + int(matches[-1]) if len(matches) else end_index - 1


def find_opening_limit(trace: Trace, time_us: int, tick: int) -> Limit:
    """What kept `tick` from being opened before `time_us`."""
    limits = trace.events[Kind.OPEN_LIMIT]
    index = trace.find_last_index(Kind.OPEN_LIMIT, time_us)
    while index > 0 and limits["tick"][index] > tick:
        index -= 1
    return Limit(limits["detail"][max(index, 0)])


def find_last_finisher(traces: Mapping[int, Trace], time_us: int, tick: int) -> int | None:
    """The node whose task of `tick` was the last to end before `time_us`."""
    end_times = {}
    for node, trace in traces.items():
        index = find_task_before(trace, time_us - 1, tick)
        if index >= 0 and trace.events[Kind.GRAPH_TASK]["tick"][index] == tick:
            end_times[node] = int(trace.times[Kind.GRAPH_TASK][index])
    return max(end_times, key=end_times.__getitem__, default=None)


def find_critical_path(traces: Mapping[int, Trace], messages: Messages, node: int) -> CriticalPath:
    """From the last task of `node` to the start of the traces."""
    path = CriticalPath()
    index = len(traces[node].times[Kind.GRAPH_TASK]) - 1
    while index >= 0:
        trace = traces[node]
        task = trace.events[Kind.GRAPH_TASK][index].item()
        _, cause, tick, order, delay_us, duration_us, cpu_time_us, end_time_us = task
        path.add_time("computing", node, cpu_time_us)
        path.add_time("task preempted", node, duration_us - cpu_time_us)
        path.add_time("task ready, without a thread", node, delay_us)
        path.phase_times_us[order >> PHASE_SHIFT] += duration_us + delay_us
        time_us = end_time_us - duration_us - delay_us
        index = min(trace.find_last_index(Kind.GRAPH_TASK, time_us), index - 1)
        name = "scheduling"
        if cause == Cause.CREATION:
            limit = find_opening_limit(trace, time_us, tick)
            name = f"opening a tick: {limit.name.lower()}"
            # A node that had no regions was on the path only once the others had reached its first tick.
            previous_tick = trace.events[Kind.GRAPH_TASK]["tick"][max(index, 0)]
            if (
                previous_tick + 1 < tick
                and (other := find_last_finisher(traces, time_us, tick - 1)) is not None
            ):
                node, name = other, "opening a tick: new owner"
                index = find_task_before(traces[node], time_us - 1, tick - 1)
        elif cause == Cause.RELEASE:
            receive_index = trace.find_last_index(Kind.RECEIVE, time_us)
            if receive_index < 0 or messages.send_times[node][receive_index] == 0:
                break
            receipt = trace.events[Kind.RECEIVE][receive_index]
            sender, send_time_us = int(receipt["detail"]), int(messages.send_times[node][receive_index])
            offset_us = messages.offsets[node] - messages.offsets[sender]
            path.add_time("message in transit", node, time_us - offset_us - send_time_us)
            path.message_count += 1
            node, time_us, name = sender, send_time_us, "message waits for the event loop"
            index = find_task_before(traces[node], time_us, int(receipt["tick"]))
        if index >= 0:
            path.add_time(name, node, time_us - int(traces[node].times[Kind.GRAPH_TASK][index]))
    return path
