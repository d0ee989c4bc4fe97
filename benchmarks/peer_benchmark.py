#!/usr/bin/env python3
"""Compares the committed rate per core with LAMMPS and JuPedSim at the same neighbour count; prints JSON.

Options that are not listed go to cluster_benchmark.py. Each peer runs one independent process per core on an
open plane, with no output and no communication, and its set-up is not timed.
"""

import argparse
import functools
import json
import math
import os
import random
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import jupedsim

RANGE_M = 3
STEP_SECONDS = 0.1
#: Per process; 50,000 agents.
ROW_COUNT = 224
#: LAMMPS is timed with each margin of its neighbour lists, and the best counts.
SKINS_M = [0.6, 1.0, 1.5]
#: Unit masses, with a root mean square speed of 0.4 m/s, as in a dense crowd.
LAMMPS_SCRIPT = """
units lj
dimension 2
lattice sq {density}
region box block 0 {row_count} 0 {row_count} -0.1 0.1
create_box 1 box
create_atoms 1 box
displace_atoms all random 0.15 0.15 0 1
mass 1 1
velocity all create 0.08 1
pair_style harmonic/cut
pair_coeff 1 1 0.01 {range}
neighbor {skin} bin
neigh_modify every 1 delay 0 check yes
fix move all nve
fix plane all enforce2d
timestep {step}
run {step_count}
"""


def measure_lammps(executable: str, skin: float, density: float) -> float:
    """Agent-steps per second of pair forces and integration."""
    step_count = 300
    script = LAMMPS_SCRIPT.format(
        density=density,
        row_count=ROW_COUNT,
        range=RANGE_M,
        skin=skin,
        step=STEP_SECONDS,
        step_count=step_count,
    )
    command = [executable, "-log", "none"]
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    output = subprocess.check_output(command, input=script, text=True, env=environment)
    [(seconds, atom_count)] = re.findall(r"Loop time of (\S+) .* with (\d+) atoms", output)
    return int(atom_count) * step_count / float(seconds)


def measure_jupedsim(density: float) -> float:
    """Agent-steps per second of the collision-free speed model, whose range is 3 m."""
    step_count = 20
    spacing = density**-0.5
    side = (ROW_COUNT + 1) * spacing
    simulation = jupedsim.Simulation(
        model=jupedsim.CollisionFreeSpeedModel(),
        geometry=[(0, 0), (3 * side, 0), (3 * side, side), (0, side)],
        dt=STEP_SECONDS,
    )
    stage = simulation.add_waypoint_stage((2.9 * side, side / 2), 1)
    journey = simulation.add_journey(jupedsim.JourneyDescription([stage]))
    generator = random.Random(1)
    for index in range(ROW_COUNT**2):
        position = tuple(
            (1 + cell + generator.uniform(-0.15, 0.15)) * spacing for cell in divmod(index, ROW_COUNT)
        )
        simulation.add_agent(
            jupedsim.CollisionFreeSpeedModelAgentParameters(
                journey_id=journey, stage_id=stage, position=position, radius=0.15
            )
        )
    simulation.iterate()
    start_time = time.monotonic()
    simulation.iterate(step_count)
    return ROW_COUNT**2 * step_count / (time.monotonic() - start_time)


def measure_on_all_cores(measure: Callable[[float], float], density: float) -> float:
    core_count = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(core_count) as executor:
        return statistics.mean(executor.map(measure, [density] * core_count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lammps", default="lmp", help="an executable with the pair style harmonic/cut")
    parser.add_argument("--rounds", type=int, default=3, help="each runs Throng and then the peers")
    arguments, throng_options = parser.parse_known_args()
    command = [sys.executable, str(Path(__file__).with_name("cluster_benchmark.py")), *throng_options]
    for _ in range(arguments.rounds):
        run = json.loads(subprocess.check_output(command))
        density = run["mean_neighbor_count"] / (math.pi * RANGE_M**2)
        lammps_runs = [functools.partial(measure_lammps, arguments.lammps, skin) for skin in SKINS_M]
        # The peers use every core all the time, so Throng's idle time counts too.
        rates = {
            "throng_per_cpu_second": run["agent_steps_per_core_second"],
            "throng": run["agent_steps"]
            / run["ticks"]
            * run["mean_ticks_per_second"]
            / len(os.sched_getaffinity(0)),
            "lammps": max(measure_on_all_cores(measure, density) for measure in lammps_runs),
            "jupedsim": measure_on_all_cores(measure_jupedsim, density),
        }
        result = {name: round(rate) for name, rate in rates.items()}
        ratios = {
            f"throng_over_{name}": round(rates["throng"] / rates[name], 2) for name in ("lammps", "jupedsim")
        }
        print(json.dumps({"mean_neighbor_count": run["mean_neighbor_count"]} | result | ratios), flush=True)


if __name__ == "__main__":
    main()
