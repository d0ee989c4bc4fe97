"""Usage: closed_exit.py SCENARIO EXIT OUTPUT_DIRECTORY

What does it cost to close an exit after 20 seconds, and who is still queueing two minutes in?
"""

import sys
from pathlib import Path

import numpy as np
import throng

CLOSURE_TICK = 200
SAMPLE_TICK = 1200
QUEUE_SPEED = 0.3

scenario, exit_id, output_directory = sys.argv[1:]
baseline = throng.run_scenario(scenario, Path(output_directory, "baseline"))
variant = baseline.fork(CLOSURE_TICK, close=exit_id, output=Path(output_directory, "closed"))
print("evacuation time:", baseline.compare(variant)["evacuation_time"])

for name, run in (("baseline", baseline), ("closed", variant)):
    agents = run.read_frame(min(SAMPLE_TICK, run.get_tick_count() - 1))
    queueing = agents[np.hypot(agents["vx"], agents["vy"]) < QUEUE_SPEED]
    print(f"queueing in {name}:", queueing["group"].value_counts().to_dict())
