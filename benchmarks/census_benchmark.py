#!/usr/bin/env python3
"""Times the compilation of the benchmark metro with a census in place of its agents, and prints JSON.

Run it under `taskset` to limit the cores (docs/households.md).
"""

import argparse
import json
import random
import re
import resource
from pathlib import Path

from throng_cli import add_work_directory_argument, open_work_directory, run_throng, time_throng

RESIDENT_AREA_PATTERN = re.compile(r'departure: .* area: "POLYGON \(\(([^)]*)\)')
PLAN = """\
base: metro/scenario.yaml
groups: []
sources: []
vehicles: []
households:
  - id: residents
    census: {{file: census.csv, count: population, x: x, y: y, radius: {radius}}}
    size: 2.4
    departure: {{cumulative: [[0, 0], [900, 0.15], [1800, 0.5], [2700, 0.85], [3600, 1]]}}
    modes: [{{id: car, kind: vehicle, share: 0.65}}, {{id: walk, share: 0.35}}]
"""


def write_census(path: Path, scenario: Path, person_count: int, row_count: int) -> None:
    """Rows of equal size, at random points of the areas in which the metro has residents."""
    rings = [
        [tuple(map(float, vertex.split())) for vertex in match[1].split(",")]
        for match in RESIDENT_AREA_PATTERN.finditer(scenario.read_text())
    ]
    generator = random.Random(1)
    with path.open("w") as file:
        file.write("x,y,population\n")
        for row in range(row_count):
            (x0, y0), (x1, y1) = generator.sample(rings[row * len(rings) // row_count], 2)
            share = generator.random()
            count = (row + 1) * person_count // row_count - row * person_count // row_count
            file.write(f"{x0 + (x1 - x0) * share:.1f},{y0 + (y1 - y0) * share:.1f},{count}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--persons", type=int, default=30_000_000)
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--radius", type=float, default=100, help="of each row, in metres")
    add_work_directory_argument(parser)
    arguments = parser.parse_args()
    with open_work_directory(arguments) as directory:
        run_throng("generate", "metro", "--agents", arguments.persons, "--output", directory / "metro")
        write_census(
            directory / "census.csv", directory / "metro/scenario.yaml", arguments.persons, arguments.rows
        )
        (directory / "plan.yaml").write_text(PLAN.format(radius=arguments.radius))
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        seconds = time_throng("check", directory / "plan.yaml")
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    print(
        json.dumps(
            {"seconds": seconds, "cpu_seconds": cpu_seconds, "max_memory_bytes": after.ru_maxrss * 1024}
        )
    )


if __name__ == "__main__":
    main()
