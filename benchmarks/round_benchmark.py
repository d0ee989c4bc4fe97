#!/usr/bin/env python3
"""Times `throng run` with each round length on an emulated network, and checks its digests.

The packet counts are those of the whole machine, so nothing else may use its network.
"""

import argparse
import os
import shutil
import sys
from pathlib import Path

from throng_cli import add_work_directory_argument, open_work_directory, read_stats, run_throng

AREA_PER_WALKER_M2 = 25


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=80_000, help="of a thin crowd that crosses a square")
    parser.add_argument("--scenario", type=Path, help="run this scenario instead")
    parser.add_argument("--ticks", type=int, default=2000)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--threads", type=int, default=1, help="per node")
    parser.add_argument("--delay-us", type=int, default=0, help="the mean delay of each message")
    parser.add_argument("--rounds", type=int, nargs="+", default=[1, 2, 5, 10, 0], help="0 adapts")
    add_work_directory_argument(parser)
    return parser.parse_args()


def write_thin_crowd(path: Path, agent_count: int) -> Path:
    side_m = round((AREA_PER_WALKER_M2 * agent_count) ** 0.5)

    def format_strip(min_x: int, max_x: int) -> str:
        return f'"POLYGON (({min_x} 0, {max_x} 0, {max_x} {side_m}, {min_x} {side_m}, {min_x} 0))"'

    path.write_text(
        f"levels: [{{id: square, walkable: {format_strip(0, side_m + 1000)}}}]\n"
        f"exits: [{{id: east, area: {format_strip(side_m + 999, side_m + 1000)}}}]\n"
        f"groups: [{{id: crowd, area: {format_strip(0, side_m)}, count: {agent_count}}}]\n"
    )
    return path


def count_tcp_packets() -> int:
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    return int(values[names.index("OutSegs")])


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    scenario = arguments.scenario or write_thin_crowd(directory / "scenario.yaml", arguments.agents)
    definition = [scenario, "--ticks", arguments.ticks]
    run_throng("reference", *definition, "--digests-only", "--output", directory / "reference", timeout=None)
    expected_digests = run_throng("digest", directory / "reference")
    os.environ["THRONG_MESSAGE_DELAY_US"] = str(arguments.delay_us)
    output = directory / "run"
    print("round,ticks_per_second,in_second_half,cpu_ns_per_agent_step,packets_per_node_and_tick")
    for round_ticks in arguments.rounds:
        options = ["--nodes", arguments.nodes, "--threads", arguments.threads, "--output", output]
        first_packet_count = count_tcp_packets()
        run_throng(
            "run",
            *definition,
            *options,
            *(["--round-ticks", round_ticks] if round_ticks else []),
            timeout=None,
        )
        packet_count = count_tcp_packets() - first_packet_count
        if run_throng("digest", output) != expected_digests:
            sys.exit(f"the digests with --round-ticks {round_ticks} differ from those of the reference run")
        stats = read_stats(output)
        seconds = stats["commit_seconds"]
        tick_count = len(seconds) - 1
        print(
            f"{round_ticks},{tick_count / seconds[-1]:.0f},"
            f"{tick_count // 2 / (seconds[-1] - seconds[-1 - tick_count // 2]):.0f},"
            f"{1e9 * stats['cpu_seconds'] / stats['agent_steps']:.0f},"
            f"{packet_count / arguments.nodes / tick_count:.1f}",
            flush=True,
        )
        shutil.rmtree(output)


def main() -> None:
    arguments = parse_arguments()
    with open_work_directory(arguments) as directory:
        run_benchmark(arguments, directory)


if __name__ == "__main__":
    main()
