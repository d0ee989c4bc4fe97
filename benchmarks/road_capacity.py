#!/usr/bin/env python3
"""Prints the time in which each kind of junction passes its queues, beside SUMO's if it is installed.

All cars are due at time 0, and the result is the second of the last arrival. SUMO gets the same roads, lanes
and control. It runs its default car at the speed limit, in steps of 0.1 s and without teleporting.
Each time is the mean over the seeds whose runs finish.
"""

import argparse
import itertools
import json
import math
import re
import shutil
import statistics
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal
from xml.etree import ElementTree

from throng_cli import add_work_directory_argument, open_work_directory, run_throng

END_SECONDS = 5400
GREEN_SECONDS = 42
AMBER_SECONDS = 3
REMOTE_AREA = "POLYGON ((0 2000, 10 2000, 10 2010, 0 2010, 0 2000))"
CENTER = (0.0, 0.0)

Point = tuple[float, float]
Control = Literal["priority", "zipper", "actuated", "fixed"]


@dataclass(frozen=True)
class Road:
    line: tuple[Point, ...]
    lanes: int = 1
    oneway: bool = False
    speed_limit: float = 13.9
    priority: int = 0
    roundabout: bool = False


@dataclass(frozen=True)
class Flow:
    """It starts 20 m from the dead end `start`, and ends at the dead end `end`."""

    start: Point
    end: Point
    count: int


@dataclass(frozen=True)
class Layout:
    roads: list[Road]
    flows: list[Flow]
    #: Throng's default there, except "fixed", which gives each of the first two roads a phase.
    control: Control = "priority"
    is_left_hand: bool = False
    #: SUMO's cars start on all lanes, keep their lane, and can leave a roundabout from each, as Throng's do.
    #: By default they leave only from the outer lane, and gain under 10% from a second one.
    keeps_lanes: bool = False
    #: SUMO joins the junctions within this distance, in metres.
    join_distance: float = 0


def rotate_point(point: Point, quarter_count: int) -> Point:
    return point if quarter_count == 0 else rotate_point((-point[1], point[0]), quarter_count - 1)


def make_symmetric_flows(*flows: Flow) -> list[Flow]:
    return [
        Flow(rotate_point(flow.start, index), rotate_point(flow.end, index), flow.count)
        for flow in flows
        for index in range(4)
    ]


def make_crossroads(control: Control, lanes: int, left_count: int) -> Layout:
    roads = [Road(((-400, 0), CENTER, (400, 0)), lanes), Road(((0, -400), CENTER, (0, 400)), lanes)]
    flows = [Flow((-400, 0), (400, 0), 200)] + [Flow((-400, 0), (0, 400), left_count)] * (left_count > 0)
    return Layout(roads, make_symmetric_flows(*flows), control)


def make_roundabout(radius: float, end: Point, lanes: int = 1, is_left_hand: bool = False) -> Layout:
    angles = [(-1 if is_left_hand else 1) * index * math.pi / 8 for index in range(17)]
    ring = tuple((round(radius * math.cos(angle), 2), round(radius * math.sin(angle), 2)) for angle in angles)
    arms = [
        Road((rotate_point((radius, 0), index), rotate_point((400, 0), index)), lanes) for index in range(4)
    ]
    flows = make_symmetric_flows(Flow((400, 0), end, 150))
    roads = [Road(ring, lanes, oneway=True, roundabout=True), *arms]
    return Layout(roads, flows, is_left_hand=is_left_hand, keeps_lanes=lanes > 1)


def make_dual_carriageways(distance: float) -> Layout:
    half = distance / 2
    line = [(-400, -half), (-half, -half), (half, -half), (400, -half)]
    roads = [Road(tuple(rotate_point(point, index) for point in line), 2, True) for index in range(4)]
    return Layout(
        roads, make_symmetric_flows(Flow(line[0], line[-1], 200)), "actuated", join_distance=distance + 1
    )


def make_side_streets(spacing: int) -> Layout:
    positions = range(0, 10 * spacing, spacing)
    main = Road(((-400, 0), *((x, 0) for x in positions), (800, 0)), oneway=True, priority=1)
    return Layout(
        [main, *(Road(((x, -200), (x, 0)), oneway=True) for x in positions)],
        [Flow((-400, 0), (800, 0), 450), *(Flow((x, -200), (800, 0), 15) for x in positions)],
    )


def make_lane_drop(before: int, after: int, speed_limit: float) -> Layout:
    roads = [
        Road(((-800, 0), CENTER), before, True, speed_limit),
        Road((CENTER, (800, 0)), after, True, speed_limit),
    ]
    return Layout(roads, [Flow((-800, 0), (800, 0), 600 * after)], "zipper")


def make_priority_layouts() -> dict[str, Layout]:
    major = Road(((-400, 0), CENTER, (400, 0)), priority=1)
    through = [Flow((-400, 0), (400, 0), 300), Flow((400, 0), (-400, 0), 300)]
    return {
        "priority crossing": Layout(
            [major, Road(((0, -400), CENTER, (0, 400)))],
            [*through, Flow((0, -400), (0, 400), 100), Flow((0, 400), (0, -400), 100)],
        ),
        "priority T, turns from the side": Layout(
            [major, Road(((0, -400), CENTER))],
            [*through, Flow((0, -400), (400, 0), 100), Flow((0, -400), (-400, 0), 100)],
        ),
        "priority T, left turns into the side": Layout(
            [major, Road(((0, -400), CENTER))], [*through, Flow((400, 0), (0, -400), 100)]
        ),
        "side streets every 15 m": make_side_streets(15),
        "side streets every 40 m": make_side_streets(40),
    }


def make_layouts() -> dict[str, Layout]:
    street = Road(((-400, 0), CENTER, (400, 0)), oneway=True)
    island: tuple[Point, ...] = ((-30, 0), (-15, -3), (15, -3), (30, 0))
    crossroads = [
        ("1 lane", 1, 0),
        ("1 lane, left turns", 1, 50),
        ("2 lanes", 2, 0),
        ("2 lanes, left turns", 2, 50),
    ]
    return {
        "one lane": Layout([street], [Flow((-400, 0), (400, 0), 600)]),
        "zipper, two streets": Layout(
            [street, Road(((-300, -300), CENTER), oneway=True)],
            [Flow((-400, 0), (400, 0), 300), Flow((-300, -300), (400, 0), 300)],
            "zipper",
        ),
        "zipper, motorway and ramp": Layout(
            [
                Road(((-1000, 0), CENTER, (1000, 0)), 2, True, 27.8),
                Road(((-600, -100), CENTER), 1, True, 22.2),
            ],
            [Flow((-1000, 0), (1000, 0), 900), Flow((-600, -100), (1000, 0), 300)],
            "zipper",
        ),
        "zipper, 3 lanes to 2 at 100 km/h": make_lane_drop(3, 2, 27.8),
        "zipper, 3 lanes to 1": make_lane_drop(3, 1, 13.9),
        **{
            f"{control} signal, {name}": make_crossroads(control, lanes, count)
            for control in ("actuated", "fixed")
            for name, lanes, count in crossroads
        },
        "dual carriageways 20 m apart": make_dual_carriageways(20),
        **make_priority_layouts(),
        "traffic island": Layout(
            [
                Road(((-400, 0), island[0])),
                Road((island[-1], (400, 0))),
                Road(island, oneway=True),
                Road(tuple(rotate_point(point, 2) for point in island), oneway=True),
            ],
            [Flow((-400, 0), (400, 0), 300), Flow((400, 0), (-400, 0), 300)],
        ),
        **{
            f"roundabout of {radius} m, third exit": make_roundabout(radius, (0, -400))
            for radius in (8, 15, 40)
        },
        "roundabout of 15 m, first exit": make_roundabout(15, (0, 400)),
        "the same with left-hand traffic": make_roundabout(15, (0, -400), is_left_hand=True),
        **{
            f"roundabout of {radius} m, 2 lanes, {name} exit": make_roundabout(radius, end, 2)
            for radius in (20, 30, 40, 50)
            for name, end in (("first", (0, 400)), ("second", (-400, 0)), ("third", (0, -400)))
        },
    }


def find_inner_point(layout: Layout, dead_end: Point) -> list[float]:
    lines = (line for road in layout.roads for line in (road.line, road.line[::-1]))
    neighbor = next(line[1] for line in lines if line[0] == dead_end)
    share = 20 / math.dist(dead_end, neighbor)
    return [start + (end - start) * share for start, end in zip(dead_end, neighbor, strict=True)]


def measure_throng_seconds(layout: Layout, seed: int, directory: Path) -> float | None:
    phases = [
        phase
        for road in ("road-0", "road-1")
        for phase in ({"roads": road, "duration": GREEN_SECONDS}, {"duration": AMBER_SECONDS})
    ]
    signal = {"id": "signal", "at": CENTER, "control": "signal", "phases": phases}
    scenario = {
        "seed": seed,
        "duration": END_SECONDS,
        "levels": [{"id": "ground", "walkable": REMOTE_AREA}],
        "exits": [{"id": "unused", "area": REMOTE_AREA}],
        "driving_side": "left" if layout.is_left_hand else "right",
        "roads": [{"id": f"road-{index}", **vars(road)} for index, road in enumerate(layout.roads)],
        "junctions": [signal] if layout.control == "fixed" else [],
        "vehicles": [
            {
                "id": f"flow-{index}",
                "from": find_inner_point(layout, flow.start),
                "to": flow.end,
                "count": flow.count,
            }
            for index, flow in enumerate(layout.flows)
        ],
    }
    path = directory / "scenario.json"
    path.write_text(json.dumps(scenario))
    run_throng("reference", path, "--threads", 1, "--digests-only", "--output", directory / "run")
    seconds: float | None = json.loads(run_throng("report", directory / "run", "--json"))["evacuation_time"]
    return seconds


def list_sumo_edges(layout: Layout) -> list[Road]:
    """One direction of each part of a road between shared vertices."""
    use_counts = Counter(point for road in layout.roads for point in road.line)
    edges: list[Road] = []
    for road in layout.roads:
        last = len(road.line) - 1
        cuts = [index for index, point in enumerate(road.line) if index in (0, last) or use_counts[point] > 1]
        for start, end in itertools.pairwise(cuts):
            line = road.line[start : end + 1]
            edges += [replace(road, line=part) for part in ([line] if road.oneway else [line, line[::-1]])]
    return edges


def write_sumo_input(layout: Layout, directory: Path) -> None:
    edges = list_sumo_edges(layout)
    degrees = Counter(point for edge in edges for point in (edge.line[0], edge.line[-1]))
    nodes = {point: index for index, point in enumerate(degrees)}
    edges_by_start = {edge.line[0]: index for index, edge in enumerate(edges)}
    edges_by_end = {edge.line[-1]: index for index, edge in enumerate(edges)}
    node_type = layout.control if layout.control in ("priority", "zipper") else "traffic_light"
    ring = " ".join(str(index) for index, edge in enumerate(edges) if edge.roundabout)
    trips = sorted(
        (index / flow.count, edges_by_start[flow.start], edges_by_end[flow.end])
        for flow in layout.flows
        for index in range(flow.count)
    )
    elements = {
        "nodes": [
            f'<node id="{index}" x="{point[0]}" y="{point[1]}" '
            f'type="{node_type if degrees[point] > 2 or point == CENTER else "priority"}"/>'
            for point, index in nodes.items()
        ],
        "edges": [
            f'<edge id="{index}" from="{nodes[edge.line[0]]}" to="{nodes[edge.line[-1]]}" '
            f'numLanes="{edge.lanes}" speed="{edge.speed_limit}" '
            f'priority="{edge.priority + edge.roundabout}" width="3.5" '
            f'spreadType="{"center" if edge.oneway else "right"}" '
            f'shape="{" ".join(f"{x},{y}" for x, y in edge.line)}">'
            + "".join(
                f'<lane index="{lane}" changeLeft="emergency" changeRight="emergency"/>'
                for lane in range(edge.lanes if layout.keeps_lanes else 0)
            )
            + "</edge>"
            for index, edge in enumerate(edges)
        ]
        + [f'<roundabout edges="{ring}"/>'] * bool(ring),
        "connections": [
            f'<connection from="{first}" to="{second}" fromLane="{lane}" toLane="{lane}"/>'
            for (first, before), (second, after) in itertools.product(enumerate(edges), repeat=2)
            if layout.keeps_lanes and before.roundabout and before.line[-1] == after.line[0]
            for lane in range(before.lanes)
        ],
        "routes": ['<vType id="DEFAULT_VEHTYPE" speedDev="0"/>']
        + [
            f'<trip id="{index}" depart="0" from="{first}" to="{last}" departPos="20"  '
            f'departLane="{"free" if layout.keeps_lanes else "best"}" departSpeed="max"/>'
            for index, (_, first, last) in enumerate(trips)
        ],
    }
    for name, lines in elements.items():
        (directory / f"{name}.xml").write_text(f"<{name}>{''.join(lines)}</{name}>")


def measure_sumo_seconds(layout: Layout, seed: int, directory: Path) -> float | None:
    write_sumo_input(layout, directory)
    options = "--tls.default-type actuated"
    if layout.control == "fixed":
        options = (
            f"--tls.green.time {GREEN_SECONDS} --tls.yellow.time {AMBER_SECONDS} --tls.left-green.time 0"
        )
    options += " --lefthand" * layout.is_left_hand
    options += f" --junctions.join --junctions.join-dist {layout.join_distance}" * (layout.join_distance > 0)
    for command in (
        f"netconvert -n nodes.xml -e edges.xml -x connections.xml -o net.xml --no-turnarounds {options}",
        f"sumo -n net.xml -r routes.xml -e {END_SECONDS} --step-length 0.1 --time-to-teleport -1 "
        + f"--seed {seed} " * (seed > 0)
        + "--tripinfo-output trips.xml --xml-validation.net never --no-step-log --no-warnings",
    ):
        subprocess.run([*command.split(), "-X", "never"], cwd=directory, check=True, capture_output=True)
    times = [float(trip.attrib["arrival"]) for trip in ElementTree.parse(directory / "trips.xml").getroot()]
    return max(times) if len(times) == sum(flow.count for flow in layout.flows) else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layouts", default="", metavar="REGEX", help="run only the layouts that match")
    parser.add_argument("--without-sumo", action="store_true")
    parser.add_argument("--seeds", type=int, default=1, help="the number of runs per simulator")
    parser.add_argument("--jobs", type=int, default=4)
    add_work_directory_argument(parser)
    arguments = parser.parse_args()
    simulators = {"Throng": measure_throng_seconds}
    if shutil.which("sumo") and not arguments.without_sumo:
        simulators["SUMO"] = measure_sumo_seconds
    layouts = {name: layout for name, layout in make_layouts().items() if re.search(arguments.layouts, name)}

    def format_mean(layout: Layout, simulator: str) -> str:
        times = []
        for seed in range(arguments.seeds):
            with open_work_directory(arguments) as directory:
                if (seconds := simulators[simulator](layout, seed, directory)) is not None:
                    times.append(seconds)
        return f"{statistics.mean(times):,.0f}" if times else "jams"

    def format_row(name: str) -> str:
        cells = [format_mean(layouts[name], simulator) for simulator in simulators]
        return f"| {name} | {sum(flow.count for flow in layouts[name].flows):,} | {' | '.join(cells)} |"

    print(f"| layout | cars | {' | '.join(simulators)} |\n|{' --- |' * (2 + len(simulators))}")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for row in executor.map(format_row, layouts):
            print(row, flush=True)


if __name__ == "__main__":
    main()
