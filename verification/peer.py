"""Runs a single-level scenario in JuPedSim, from the same initial positions."""

from concurrent.futures import Executor
from copy import copy

import jupedsim
import numpy as np
import shapely

from verification.rimea_walking import BODY_RADIUS
from verification.scenario import SAMPLE_TYPE, Scenario, Trajectories, simulate_throng

STEPS_PER_TICK = 10
# JuPedSim refuses bodies that touch each other or a wall.
PEER_RADIUS = BODY_RADIUS - 0.002


def describe_peer() -> str:
    return f"JuPedSim {jupedsim.__version__}"


def simulate_peer(scenario: Scenario, seed: int, interval_ticks: int) -> Trajectories:
    """Each group has one exit, or the scenario has; speeds have truncated normal distributions."""
    simulation = jupedsim.Simulation(
        model=jupedsim.CollisionFreeSpeedModelV2(), geometry=scenario.get_walkable(), dt=0.1 / STEPS_PER_TICK
    )
    stages = {
        area["id"]: simulation.add_exit_stage(shapely.from_wkt(area["area"]))
        for area in scenario.items["exits"]
    }
    journeys = {
        stage: simulation.add_journey(jupedsim.JourneyDescription([stage])) for stage in stages.values()
    }
    first_tick = copy(scenario)
    first_tick.duration = 0.1
    start = simulate_throng(first_tick, seed, 2)
    random = np.random.default_rng(seed)
    groups = {}
    for x, y, group in zip(start.x, start.y, start.group, strict=True):
        stage = stages[scenario.items["groups"][group].get("exits", list(stages))[0]]
        speed = scenario.items["profiles"][group]["speed"]
        free_speed = next(
            value
            for value in speed["normal"][0] + speed["normal"][1] * random.standard_normal(100)
            if speed["min"] <= value <= speed["max"]
        )
        parameters = jupedsim.CollisionFreeSpeedModelV2AgentParameters(
            position=(x, y),
            journey_id=journeys[stage],
            stage_id=stage,
            desired_speed=free_speed,
            radius=PEER_RADIUS,
        )
        groups[simulation.add_agent(parameters)] = group
    samples = []
    for tick in range(0, round(scenario.duration * 10) + 1, interval_ticks):
        samples += [
            (tick, agent.id, groups[agent.id], *(round(1000 * value) for value in agent.position), 0)
            for agent in simulation.agents()
        ]
        simulation.iterate(interval_ticks * STEPS_PER_TICK)
    return Trajectories.from_samples(np.array(samples, SAMPLE_TYPE), interval_ticks, scenario.duration)


def run_peer(processes: Executor, scenario: Scenario, seed: int, interval_ticks: int) -> Trajectories:
    return processes.submit(simulate_peer, scenario, seed, interval_ticks).result()
