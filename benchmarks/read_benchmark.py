#!/usr/bin/env python3
"""Reads 100 x 100 m boxes at random committed ticks of a live run of the benchmark city, and prints JSON.

Phases with readers alternate with phases without; the slowdown compares the commit rates of the two.
A workload is CLIENT-BOXES. The client is `http`, or `cli` for one `throng read` process per request.
Boxes are centred on a random agent (`crowd`), or lie in the fullest part of the arena (`arena`).
"""

import argparse
import http.client
import itertools
import json
import math
import os
import random
import ssl
import statistics
import struct
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from throng_cli import (
    Json,
    add_cluster_arguments,
    call_throng,
    check_digests,
    generate_city,
    open_benchmark_cluster,
    run_throng,
    time_throng,
    wait_until,
)

WORKLOADS = ["http-crowd", "http-arena", "cli-crowd", "cli-arena"]
BOX_SIDE_MM = 100_000
MAX_ELEVATION_MM = 1_000_000
#: The ID and the position of an entity, which has 40 bytes.
ENTITY = struct.Struct("<I3i24x")
DENSITY_CELL = struct.Struct("<I2iI")
Box = tuple[int, int, int, int, int, int]


class RunClient:
    """One HTTP connection to the leading coordinator."""

    def __init__(self, run_url: str) -> None:
        cluster_url, _, run_id = run_url.rpartition("/runs/")
        self.run_path = f"/runs/{run_id}"
        status = json.loads(run_throng("cluster", "status", "--cluster", cluster_url, "--json"))
        leader = urlsplit(status["leader_url"])
        self.connection = http.client.HTTPConnection(leader.netloc)
        if leader.scheme == "https":
            directory = os.environ["THRONG_CREDENTIALS"]
            context = ssl.create_default_context(cafile=f"{directory}/member-authority.pem")
            context.load_cert_chain(f"{directory}/certificate.pem", f"{directory}/key.pem")
            self.connection = http.client.HTTPSConnection(leader.netloc, context=context)

    def fetch_route(self, route: str) -> bytes:
        self.connection.request("GET", self.run_path + route)
        response = self.connection.getresponse()
        body = response.read()
        if response.status != 200:
            raise RuntimeError(f"{route} has status {response.status}: {body.decode()}")
        return body

    def fetch_json(self, route: str = "") -> Any:
        return json.loads(self.fetch_route(route))

    def fetch_box(self, tick: int, box: Box) -> bytes:
        return self.fetch_route(f"/ticks/{tick}/entities.bin?box={','.join(map(str, box))}")


@dataclass
class Measurements:
    latencies: list[float] = field(default_factory=list)
    #: Of the `http` client's responses.
    entity_counts: list[int] = field(default_factory=list)
    #: For each phase, its seconds per tick over the mean of the idle phases before and after it.
    time_ratios: list[float] = field(default_factory=list)


class ReadBenchmark:
    def __init__(self, run_url: str, arguments: argparse.Namespace) -> None:
        self.run_url = run_url
        self.phase_seconds: int = arguments.phase_seconds
        self.generator = random.Random(arguments.seed)
        self.clients = [RunClient(run_url) for _ in range(arguments.clients)]
        self.catalog = RunClient(run_url).fetch_json("/catalog")
        self.sample: tuple[int, Box, bytes] | None = None

    def get_progress(self) -> Json:
        self.clients[0].connection.close()
        progress: Json = self.clients[0].fetch_json("?commits=1")
        return progress

    def list_centres(self) -> dict[str, list[tuple[int, int]]]:
        """For each kind of box, centres in millimetres, drawn from the latest density grid."""
        grid = self.catalog["density_grid"]
        tick = (
            (self.get_progress()["committed_tick_count"] - 1)
            // grid["interval_ticks"]
            * grid["interval_ticks"]
        )
        counts: Counter[tuple[int, int]] = Counter()
        body = self.clients[0].fetch_route(f"/ticks/{tick}/density.bin")
        for _, row, column, count in DENSITY_CELL.iter_unpack(body):
            counts[column * grid["cell_size_mm"], row * grid["cell_size_mm"]] += count
        squares: Counter[tuple[int, int]] = Counter()
        for (x, y), count in counts.items():
            squares[x // BOX_SIDE_MM, y // BOX_SIDE_MM] += count
        fullest_squares = dict(squares.most_common(max(1, len(squares) // 100)))
        return {
            "crowd": self.generator.choices(list(counts), list(counts.values()), k=10_000),
            "arena": [(x, y) for x, y in counts if (x // BOX_SIDE_MM, y // BOX_SIDE_MM) in fullest_squares],
        }

    def read_box(self, client: RunClient, workload: str, tick: int, box: Box, result: Measurements) -> None:
        if workload.startswith("cli"):
            origin = [self.catalog["frame"]["origin_x_mm"], self.catalog["frame"]["origin_y_mm"], 0] * 2
            text = ",".join(str((value + offset) / 1000) for value, offset in zip(box, origin, strict=True))
            result.latencies.append(time_throng("read", self.run_url, "--tick", tick, f"--box={text}"))
            return
        start_time = time.monotonic()
        body = client.fetch_box(tick, box)
        result.latencies.append(time.monotonic() - start_time)
        result.entity_counts.append(len(body) // ENTITY.size)
        self.sample = (tick, box, body)

    def run_readers(self, workload: str, centres: list[tuple[int, int]], result: Measurements) -> None:
        """Each client reads once per second, at its own offset, for one phase."""
        tick_count = self.get_progress()["committed_tick_count"]
        start_time = time.monotonic()

        def run_client(client: RunClient, generator: random.Random) -> None:
            offset = generator.random()
            for second in range(self.phase_seconds):
                time.sleep(max(0, start_time + offset + second - time.monotonic()))
                x, y = (value - BOX_SIDE_MM // 2 for value in generator.choice(centres))
                box = (x, y, -MAX_ELEVATION_MM, x + BOX_SIDE_MM, y + BOX_SIDE_MM, MAX_ELEVATION_MM)
                self.read_box(client, workload, generator.randrange(tick_count), box, result)
            client.connection.close()

        generators = [random.Random(self.generator.random()) for _ in self.clients]
        with ThreadPoolExecutor(len(self.clients)) as executor:
            list(executor.map(run_client, self.clients, generators))

    def measure_workloads(self, workloads: list[str]) -> dict[str, Measurements]:
        """Alternates the phases until the run ends."""
        centres = self.list_centres()
        results = {workload: Measurements() for workload in workloads}
        marks = [self.get_progress()["commits"][-1]]
        phases = itertools.cycle([phase for workload in workloads for phase in (None, workload)])
        for workload in phases:
            if workload:
                self.run_readers(workload, centres[workload.partition("-")[2]], results[workload])
            else:
                time.sleep(self.phase_seconds)
            if (progress := self.get_progress())["is_finished"]:
                break
            marks.append(progress["commits"][-1])
        tick_times = [
            (end["unix_time_us"] - start["unix_time_us"]) / (end["tick"] - start["tick"])
            for start, end in itertools.pairwise(marks)
        ]
        for index, workload in zip(range(1, len(tick_times) - 1, 2), itertools.cycle(workloads)):
            ratio = 2 * tick_times[index] / (tick_times[index - 1] + tick_times[index + 1])
            results[workload].time_ratios.append(ratio)
        print(json.dumps({"idle_ticks_per_second": round(1e6 / statistics.mean(tick_times[::2]), 1)}))
        return results

    def check_sample(self) -> None:
        """Compares a box with the whole tick, which the coordinator checks against the committed digest."""
        if not self.sample:
            return
        tick, (x0, y0, _, x1, y1, _), body = self.sample
        entities = ENTITY.iter_unpack(self.clients[0].fetch_route(f"/ticks/{tick}/entities.bin"))
        if list(ENTITY.iter_unpack(body)) != [
            row for row in entities if x0 <= row[1] < x1 and y0 <= row[2] < y1
        ]:
            sys.exit(f"a box of tick {tick} differs from the whole tick")


def summarize_workload(result: Measurements) -> Json:
    latencies_ms = sorted(round(1000 * seconds) for seconds in result.latencies)
    summary: Json = {"read_count": len(latencies_ms)}
    for name, fraction in {"median_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}.items():
        summary[name] = latencies_ms[math.ceil(fraction * len(latencies_ms)) - 1]
    if result.entity_counts:
        summary["mean_entity_count"] = round(statistics.mean(result.entity_counts))
        summary["max_entity_count"] = max(result.entity_counts)
    slowdowns = [round(100 * (1 - 1 / ratio), 1) for ratio in result.time_ratios]
    return summary | {
        "slowdown_percent": round(statistics.median(slowdowns), 1),
        "phase_slowdowns": slowdowns,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser, default_agent_count=5_000_000)
    parser.add_argument("--first-tick", type=int, default=1200, help="the readers start at this tick")
    parser.add_argument("--ticks", type=int, default=3000)
    parser.add_argument("--clients", type=int, default=20)
    parser.add_argument("--phase-seconds", type=int, default=3)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    arguments = parser.parse_args()
    with open_benchmark_cluster(arguments) as (url, directory):
        scenario = generate_city(directory / "city", arguments.agents, arguments.seed)
        options = ["--ticks", arguments.ticks, "--cluster", url, "--min-nodes", arguments.nodes]
        run = run_throng("submit", scenario, *options).strip()
        wait_until(lambda: call_throng("digest", run).returncode == 0)
        benchmark = ReadBenchmark(run, arguments)
        while benchmark.get_progress()["committed_tick_count"] <= arguments.first_tick:
            time.sleep(1)
        for workload, result in benchmark.measure_workloads(arguments.workloads).items():
            if not result.time_ratios:
                sys.exit(f"the run ended before a whole phase of {workload}; raise --ticks")
            print(json.dumps({"workload": workload} | summarize_workload(result)), flush=True)
        benchmark.check_sample()
        check_digests(run, directory / "reference", scenario, "--ticks", arguments.ticks)


if __name__ == "__main__":
    main()
