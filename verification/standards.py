"""Tests of IMO MSC.1/Circ.1533 and ISO 20414, and of spreading over parallel routes."""

import numpy as np

from verification.layouts import make_bottleneck, make_flight
from verification.results import Case, Results, plot_paths, plot_walls
from verification.scenario import Box, Runner, Scenario, Trajectories, compute_mean

# Men aged 30 to 50 in the circular.
IMO_SPEED = {"uniform": [0.97, 1.62]}
REGULATORY_FLOW = 1.33


def verify_imo_4(runner: Runner, results: Results) -> None:
    """100 people leave a room of 8 m by 5 m through a 1 m door. The circular's limit is below the flows that
    experiments measure, so only a door with `flow_limit: 1.33` meets it."""
    flows = []
    for fields in ({}, {"flow_limit": REGULATORY_FLOW}):
        scenario = Scenario((-8, -2.5, 0, 2.5), (0, -0.5, 2, 0.5))
        scenario.add_exit("exit", (1.5, -0.5, 2, 0.5))
        scenario.add_door([(0.1, -0.5), (0.1, 0.5)], **fields)
        scenario.add_group(100, (-8, -2.5, 0, 2.5), IMO_SPEED)
        flows.append([100 / run.measure_clearance_time(run.x < 0.1) for run in runner.run_seeds(scenario)])
    results.check_range("Flow (1/s) without `flow_limit`", compute_mean(flows[0]), -np.inf, REGULATORY_FLOW)
    results.check_range("Highest flow (1/s) with `flow_limit`", max(flows[1]), 1, REGULATORY_FLOW)


def verify_imo_8(runner: Runner, results: Results) -> None:
    """100 people cross between two rooms of 10 m by 10 m through a corridor of 10 m by 2 m, against 0, 10, 50
    and 100 others."""
    times = []
    for count in (0, 10, 50, 100):
        scenario = make_bottleneck(2, 10)
        scenario.add_exit("west", (-10, -5, -9, 5))
        scenario.add_group(100, (-9, -5, -6, 5), IMO_SPEED, exits=["exit"])
        scenario.add_group(count, (16, -5, 19, 5), IMO_SPEED, exits=["west"])
        times.append(
            runner.measure_mean(
                scenario, lambda run: run.measure_clearance_time((run.group == 0) & (run.x < 10))
            )
        )
    results.check_increasing("Time until all are in the second room (s)", times)


def measure_peak_density(run: Trajectories, box: Box) -> float:
    """The highest mean over 10 s."""
    window = round(10 / run.interval)
    counts = np.convolve(run.count_per_frame(run.select_box(box)), np.ones(window) / window)
    return float(counts.max()) / ((box[2] - box[0]) * (box[3] - box[1]))


def verify_imo_11(runner: Runner, results: Results) -> None:
    """150 people leave a room of 8 m by 5 m along a corridor of 12 m by 2 m and climb stairs. Congestion is
    taken as a density above Fruin's level of service F."""
    scenario = make_flight(2.9, 5, (-12, -1, 0, 1), (-17, -4, -12, 4))
    scenario.add_group(150, (-17, -4, -12, 4), IMO_SPEED)
    runs = runner.run_seeds(scenario, 5)
    for name, box in [("the room's exit", (-14, -1, -12, 1)), ("the foot of the stairs", (-2, -1, 0, 1))]:
        density = compute_mean(measure_peak_density(run, box) for run in runs)
        results.check_range(f"Peak density at {name} (1/m²)", density, 2.15, np.inf)
    axes = results.create_axes()[0]
    plot_walls(axes, scenario)
    axes.plot(runs[0].x[runs[0].time == 30], runs[0].y[runs[0].time == 30], ".")
    axes.set_title("after 30 s")


def verify_iso_9(runner: Runner, results: Results) -> None:
    """The nearer of two exits of a room of 10 m by 15 m closes after 1 s."""
    scenario = Scenario((0, 0, 10, 15))
    scenario.add_exit("near", (0, 14.5, 1, 15))
    scenario.add_exit("far", (9, 14.5, 10, 15))
    scenario.add_people([(3, 1)], 1.33)
    axes = results.create_axes()[0]
    baseline = runner.run_once(scenario)
    scenario.add_event(1, "near")
    variant = runner.run_once(scenario)
    is_passed = baseline.x[-1] < 1.5 and variant.x[-1] > 8.5 and variant.measure_clearance_time() < 15
    results.check_condition(
        "Last x (m): open, closed", [baseline.x[-1], variant.x[-1]], "near exit, then far exit", is_passed
    )
    plot_walls(axes, scenario)
    axes.plot(baseline.x, baseline.y, "--", variant.x, variant.y)


def check_shares(
    results: Results, quantity: str, runs: list[Trajectories], x: float, borders: list[float]
) -> None:
    crossings = np.concatenate([run.y[run.find_first_samples(run.x > x)] for run in runs])
    shares = np.histogram(crossings, borders)[0] / len(crossings)
    minimum = 0.5 / len(shares)
    results.check_condition(quantity, shares, f"each at least {minimum:.3g}", shares.min() >= minimum)


def verify_parallel_routes(runner: Runner, results: Results) -> None:
    """800 people start in one corner of a hall, and are bound for an exit on the same side. They pass six 0.8
    m gates, three 2 m stairs, or one 8 m opening. Each must carry half of an equal share; this is not a
    published test."""
    hall = (-30, 0, 0, 20)
    gates = Scenario(hall, (1, 0, 30, 20), *((0, y, 1, y + 0.8) for y in (5, 6.5, 8, 9.5, 11, 12.5)))
    opening = Scenario(hall, (1, 0, 30, 20), (0, 6, 1, 14))
    stairs = Scenario(hall)
    stairs.add_level("lower", -3, (5, 0, 30, 20))
    for y in (4, 9, 14):
        stairs.add_stairs("ground", [(0, y), (0, y + 2)], "lower", [(5, y), (5, y + 2)])
    setups: list[tuple[str, Scenario, str, list[float]]] = [
        ("Share of each gate", gates, "ground", [4.6 + 1.5 * index for index in range(7)]),
        ("Share of each flight", stairs, "lower", [3, 8, 13, 18]),
        ("Share of each quarter of the opening", opening, "ground", [6, 8, 10, 12, 14]),
    ]
    for axes, (quantity, scenario, level, borders) in zip(results.create_axes(3, 1.8), setups, strict=True):
        scenario.add_exit("exit", (29, 0, 30, 8), level)
        scenario.add_group(800, (-30, 0, -5, 12))
        runs = runner.run_seeds(scenario, 3)
        check_shares(results, quantity, runs, 0.2, borders)
        plot_paths(axes, scenario, runs[0])


CASES = [
    Case("IMO 4: exit flow", verify_imo_4, True),
    Case("IMO 8: counterflow", verify_imo_8, True),
    Case("IMO 11: congestion at stairs", verify_imo_11, True),
    Case("ISO 20414 test 9: an exit closes", verify_iso_9, True),
    Case("Parallel gates, stairs and a wide opening", verify_parallel_routes, True),
]
