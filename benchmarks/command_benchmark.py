#!/usr/bin/env python3
"""Times `run` and `reference` on a venue of 1,000 agents, and each reading command on it and on a city.

Prints JSON with the wall seconds of every repetition.
"""

import argparse
import json
from pathlib import Path

from throng_cli import (
    add_work_directory_argument,
    generate_city,
    open_work_directory,
    read_stats,
    run_throng,
    time_throng,
)

#: A hall with a balcony and a stair. The last of its agents leaves after 3.5 minutes.
VENUE = """
version: 1
levels:
  - {id: hall, elevation: 0,
     walkable: "POLYGON ((0 0, 50 0, 50 30, 0 30, 0 0), (20 12, 22 12, 22 14, 20 14, 20 12))"}
  - {id: balcony, elevation: 4, walkable: "POLYGON ((0 0, 10 0, 10 30, 0 30, 0 0))"}
connectors:
  - id: stair
    kind: stairs
    from: {level: balcony, edge: [[10, 2], [10, 4]]}
    to: {level: hall, edge: [[18, 2], [18, 4]]}
exits:
  - {id: east, level: hall, area: "POLYGON ((49.5 14, 50 14, 50 16, 49.5 16, 49.5 14))"}
  - {id: north, level: hall, area: "POLYGON ((30 29.5, 32 29.5, 32 30, 30 30, 30 29.5))"}
groups:
  - {id: floor, level: hall, area: "POLYGON ((19 1, 48 1, 48 28, 19 28, 19 1))", count: 700,
     start_delay: {uniform: [0, 60]}}
  - {id: seats, level: balcony, area: "POLYGON ((1 1, 9 1, 9 29, 1 29, 1 1))", count: 300,
     start_delay: {uniform: [0, 60]}}
"""


def print_times(subject: str, name: str, seconds: list[float]) -> None:
    print(
        json.dumps({"run": subject, "command": name, "seconds": [round(value, 2) for value in seconds]}),
        flush=True,
    )


def time_reading_commands(subject: str, run: Path, tick: int, repeat_count: int) -> None:
    """The box is 100 m wide, around the pedestrian with the highest ID; in the city it is in the arena."""
    rows = run_throng("read", run, "--tick", tick).splitlines()
    x, y = map(float, next(row for row in reversed(rows) if ",pedestrian," in row).split(",")[2:4])
    box = f"--box={x - 50},{y - 50},-100,{x + 50},{y + 50},100"
    export_options = [
        "--format",
        "csv",
        "--output",
        run.with_suffix(".csv"),
        "--from",
        tick - 100,
        "--to",
        tick,
    ]
    commands: dict[str, list[object]] = {
        "digest": ["digest", run],
        "stats": ["stats", run],
        "read a box": ["read", run, "--tick", tick, box],
        "read a tick": ["read", run, "--tick", tick],
        "regions": ["regions", run, "--tick", tick],
        "report --json": ["report", run, "--json"],
        "report": ["report", run],
        "compare": ["compare", run, run, "--json"],
        "export a box for 101 ticks": ["export", run, box, *export_options],
    }
    for name, command in commands.items():
        print_times(subject, name, [time_throng(*command) for _ in range(repeat_count)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=5_000_000, help="of the city; 0 skips it")
    parser.add_argument("--ticks", type=int, default=1900, help="of the city")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    add_work_directory_argument(parser)
    arguments = parser.parse_args()
    with open_work_directory(arguments) as directory:
        venue = directory / "venue.yaml"
        venue.write_text(VENUE)
        for command in ("reference", "run"):
            outputs = [directory / f"{command}-{index}" for index in range(arguments.repeats)]
            seconds = [
                time_throng(command, venue, "--seed", arguments.seed, "--output", path) for path in outputs
            ]
            print_times("venue", command, seconds)
        agent_counts = read_stats(outputs[0])["agent_counts"]
        if agent_counts[-1] != 0 or run_throng("digest", outputs[0]) != run_throng(
            "digest", directory / "reference-0"
        ):
            raise SystemExit("the venue is not empty, or its digests differ from those of the reference run")
        print(json.dumps({"run": "venue", "ticks": len(agent_counts) - 1}))
        time_reading_commands("venue", outputs[0], 300, arguments.repeats)
        if arguments.agents > 0:
            city = generate_city(directory / "scenario", arguments.agents, arguments.seed)
            run_throng("run", city, "--ticks", arguments.ticks, "--output", directory / "city", timeout=None)
            time_reading_commands("city", directory / "city", arguments.ticks, arguments.repeats)


if __name__ == "__main__":
    main()
