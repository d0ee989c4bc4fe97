#!/usr/bin/env python3
"""Shows where the time of a cluster went, from the trace files of all its processes."""

import argparse
from collections import Counter as Tally
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import numpy as np
from trace_file import EXECUTOR_NAMES, Counter, Integers, Kind, Limit, Trace
from trace_path import Messages, find_critical_path

WAIT_NAMES = {
    Limit.OPEN_TICK_COUNT: "waiting for peers",
    Limit.HORIZON: "waiting for the horizon",
    Limit.TABLE: "waiting for a table or slice",
    Limit.NO_REGIONS: "without regions",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--start", type=float, default=0, help="Unix time (default: that of the first tick)")
    parser.add_argument("--end", type=float, default=4e9, help="Unix time (default: that of the last tick)")
    parser.add_argument("--intervals", type=int, default=10, help="rows of the table over time")
    parser.add_argument("--no-path", action="store_true", help="omit the tables that follow messages")
    return parser.parse_args()


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def list_percentiles(values: Iterable[float] | Integers, percents: Sequence[float]) -> list[float]:
    array = values if isinstance(values, np.ndarray) else np.array(list(values))
    return list(map(float, np.percentile(array, percents))) if len(array) else [0.0] * len(percents)


def measure_waits(trace: Trace) -> dict[str, float]:
    """The seconds in which no task of the shard ran, by what the node lacked at the start of each gap."""
    tasks, limits = trace.events[Kind.GRAPH_TASK], trace.events[Kind.OPEN_LIMIT]
    waits = dict.fromkeys(["waking a thread", *WAIT_NAMES.values()], 0.0)
    if len(tasks) < 2 or len(limits) == 0:
        return waits
    start_times = tasks["time_us"] - tasks["duration_us"]
    next_starts = np.minimum.accumulate(start_times[::-1])[::-1][1:]
    next_ready_times = np.minimum.accumulate((start_times - tasks["delay_us"])[::-1])[::-1][1:]
    gaps = (next_starts - tasks["time_us"][:-1]).clip(min=0)
    blocked_times = (next_ready_times - tasks["time_us"][:-1]).clip(min=0)
    waits["waking a thread"] = float((gaps - blocked_times).sum()) / 1e6
    middle_times = tasks["time_us"][:-1] + blocked_times // 2
    limit = limits[(np.searchsorted(limits["time_us"], middle_times) - 1).clip(min=0)]
    # An open tick that has not ended lacks a message, whatever limits the ticks after it.
    end_ticks = np.concatenate([[0], trace.events[Kind.TICK_END]["tick"]])
    has_open_tick = end_ticks[np.searchsorted(trace.times[Kind.TICK_END], middle_times)] + 1 < limit["tick"]
    reasons = np.where(has_open_tick & (limit["detail"] != Limit.NO_REGIONS), 0, limit["detail"])
    return waits | {
        name: float(blocked_times[reasons == key].sum()) / 1e6 for key, name in WAIT_NAMES.items()
    }


def measure_shares(trace: Trace, seconds: float) -> dict[str, float]:
    """In percent. The machine's figures assume one process per machine."""
    total = max(trace.measure_counter(Counter.MACHINE_TOTAL), 1e-9)
    busy, process = trace.measure_counter(Counter.MACHINE_BUSY), trace.measure_counter(Counter.PROCESS)
    tasks = trace.events[Kind.EXECUTOR_TASK]
    cpu_seconds = {
        "shard tasks": float(trace.events[Kind.GRAPH_TASK]["cpu_time_us"].sum()) / 1e6,
        "event loop (sending, receiving)": trace.measure_counter(Counter.EVENT_LOOP),
    } | {
        f"{name} thread": float(tasks["cpu_time_us"][tasks["detail"] == index].sum()) / 1e6
        for index, name in enumerate(EXECUTOR_NAMES)
    }
    cpu_seconds["other threads"] = process - sum(cpu_seconds.values())
    cpu_seconds["other processes"] = busy - process
    cpu_seconds["steal"] = trace.measure_counter(Counter.MACHINE_STEAL)
    cpu_seconds["idle"] = total - busy - cpu_seconds["steal"]
    wall_seconds = measure_waits(trace) | {
        f"{name} thread busy": float(tasks["duration_us"][tasks["detail"] == index].sum()) / 1e6
        for index, name in enumerate(EXECUTOR_NAMES)
        if index > 0
    }
    return {f"CPU: {name}": 100 * value / total for name, value in cpu_seconds.items()} | {
        f"Wall: {name}": 100 * value / seconds for name, value in wall_seconds.items()
    }


def print_shares(shares: Mapping[int, dict[str, float]], others: Sequence[dict[str, float]]) -> None:
    rows = []
    for name in next(iter(shares.values())):
        values = [share[name] for share in shares.values()]
        row = [float(np.mean(values)), *list_percentiles(values, (10, 50, 90, 100))]
        row.append(max((share[name] for share in others), default=0.0))
        if max(row) >= 0.5:
            rows.append([name, *row])
    print_table("Percent of the time", ["", "Mean", "p10", "p50", "p90", "Max", "Coordinator"], rows)


def print_intervals(traces: Mapping[int, Trace], bounds: Integers) -> None:
    steps, owners, cpu_us = np.zeros((3, len(bounds) - 1))
    ticks, map_counts = np.zeros((2, len(bounds) - 1), np.int64)
    rounds: list[Tally[int]] = [Tally() for _ in ticks]
    for trace in traces.values():
        ends, tasks, maps = (trace.events[kind] for kind in (Kind.TICK_END, Kind.GRAPH_TASK, Kind.MAP))
        steps += np.histogram(ends["time_us"], bounds, weights=ends["value"].astype(float))[0]
        cpu_us += np.histogram(tasks["time_us"], bounds, weights=tasks["cpu_time_us"].astype(float))[0]
        counts = np.histogram(ends["time_us"], bounds)[0]
        owners += counts
        ticks = np.maximum(ticks, counts)
        map_counts = np.maximum(map_counts, np.histogram(maps["time_us"], bounds)[0])
        for index, length in zip(np.searchsorted(bounds, maps["time_us"]) - 1, maps["detail"], strict=True):
            rounds[min(max(index, 0), len(rounds) - 1)][int(length)] += 1
    seconds = np.diff(bounds) / 1e6
    columns = {
        "Second": (bounds[:-1] - bounds[0]) / 1e6,
        "Ticks/s": ticks / seconds,
        "M entity-steps/s": steps / seconds / 1e6,
        "Task ns per step": 1e3 * cpu_us / steps.clip(min=1),
        "Owners": owners / ticks.clip(min=1),
        "Maps": map_counts,
    }
    rows = zip(*columns.values(), (sorted(tally) for tally in rounds), strict=True)
    print_table("Over time", [*columns, "Rounds"], rows)


def print_tail(traces: Mapping[int, Trace], offsets: Mapping[int, int]) -> None:
    """When half of the nodes, 90% and the last one had ended a tick."""
    sample_interval = 10
    times: dict[tuple[int, int], list[tuple[int, int]]] = {}
    for node, trace in traces.items():
        ends = trace.events[Kind.TICK_END]
        is_sampled = ends["tick"] % sample_interval == 0
        for generation, end in zip(
            trace.list_generations(Kind.TICK_END)[is_sampled], ends[is_sampled], strict=True
        ):
            times.setdefault((int(generation), int(end["tick"])), []).append(
                (int(end["time_us"]) - offsets[node], node)
            )
    spreads = np.array(
        [list_percentiles((time for time, _ in ends), (0, 50, 90, 100)) for ends in times.values()]
    )
    rows = [
        [name, *list_percentiles((spreads[:, column] - spreads[:, 0]) / 1e3, (50, 99))]
        for column, name in enumerate(("Half", "90%", "Last"), 1)
    ]
    print_table("End of a tick, in ms after the first node", ["Nodes", "Typical", "Slowest 1%"], rows)
    print(
        "\nMost often last:", Tally(max(ends)[1] for ends in times.values()).most_common(5), "of", len(times)
    )


def print_messages(traces: Mapping[int, Trace], shares: Mapping[int, dict[str, float]]) -> None:
    messages = Messages(traces)
    print_tail(traces, messages.offsets)
    tasks = np.concatenate([trace.events[Kind.EXECUTOR_TASK] for trace in traces.values()])
    samples = {
        "Message in transit, ms": messages.list_delays(traces) / 1e3,
        "Message size, kB": np.concatenate([trace.events[Kind.SEND]["value"] for trace in traces.values()])
        / 1e3,
    } | {
        f"Task of {name}, ms": tasks["duration_us"][tasks["detail"] == index] / 1e3
        for index, name in enumerate(EXECUTOR_NAMES)
    }
    rows = [
        [name, len(values), *list_percentiles(values, (1, 50, 90, 99, 100))]
        for name, values in samples.items()
        if len(values)
    ]
    print_table("Messages and tasks", ["", "Count", "p1", "p50", "p90", "p99", "Max"], rows)
    last_node = max(traces, key=lambda node: traces[node].times[Kind.GRAPH_TASK].max(initial=0))
    path = find_critical_path(traces, messages, last_node)
    total_us = max(sum(path.times_us.values()), 1)
    parts = path.times_us | {
        f"(tasks of phase {phase})": time for phase, time in sorted(path.phase_times_us.items())
    }
    title = f"Critical path: {total_us / 1e6:.1f} s, {path.message_count} messages"
    print_table(title, ["", "Percent"], ([name, 100 * time / total_us] for name, time in parts.items()))
    columns = ["CPU: shard tasks", "CPU: steal", "CPU: idle"]
    node_rows = (
        [node, 100 * time / total_us, *(shares[node][name] for name in columns)]
        for node, time in Tally(path.node_times_us).most_common(6)
    )
    print_table("Its nodes", ["Node", "Percent", *columns], node_rows)


def main() -> None:
    arguments = parse_arguments()
    start_time_us, end_time_us = int(arguments.start * 1e6), int(arguments.end * 1e6)
    end_times = [Trace(path, start_time_us, end_time_us).times[Kind.TICK_END] for path in arguments.files]
    start_time_us = min(int(times[0]) for times in end_times if len(times))
    end_time_us = max(int(times[-1]) for times in end_times if len(times))
    seconds = (end_time_us - start_time_us) / 1e6
    all_traces = [Trace(path, start_time_us, end_time_us) for path in arguments.files]
    traces = {trace.node: trace for trace in all_traces if trace.node is not None}
    generation_count = len(
        {int(value) for trace in traces.values() for value in trace.list_generations(Kind.TICK_END)}
    )
    print(f"{len(traces)} nodes, {seconds:.1f} s of ticks, {generation_count} generations")
    shares = {node: measure_shares(trace, seconds) for node, trace in traces.items()}
    print_shares(shares, [measure_shares(trace, seconds) for trace in all_traces if trace.node is None])
    print_intervals(traces, np.linspace(start_time_us, end_time_us, arguments.intervals + 1).astype(np.int64))
    if not arguments.no_path and any(len(trace.times[Kind.SEND]) for trace in traces.values()):
        print_messages(traces, shares)


if __name__ == "__main__":
    main()
