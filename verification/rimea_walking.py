"""The RiMEA tests of walking speed and of movement past walls."""

from dataclasses import replace
from functools import partial

import numpy as np
import shapely

from verification.layouts import make_corridor, make_flight, make_single_file, measure_speed
from verification.results import Case, Results, plot_paths
from verification.scenario import Runner, Scenario, Trajectories, compute_mean

BODY_RADIUS = 0.15
# Fruin's ranges of the horizontal speed on stairs.
STAIR_SPEEDS = {"up": (0.32, 0.58), "down": (0.42, 0.81)}
# Density (1/m), 10th and 90th percentile of speed (m/s); RiMEA's reference data, from JuPedSim.
SINGLE_FILE_BAND = [
    (0.3, 0.84, 1.47), (0.5, 0.71, 1.39), (0.7, 0.60, 1.31), (0.9, 0.45, 1.10), (1.1, 0.32, 0.84),
    (1.3, 0.19, 0.61), (1.5, 0.11, 0.49), (1.7, 0.07, 0.38), (1.9, 0.05, 0.31), (2.1, 0.03, 0.27),
]  # fmt: skip


def verify_rimea_1(runner: Runner, results: Results) -> None:
    """One person walks 40 m along a 2 m corridor at 1.33 m/s."""
    scenario = make_corridor(40, 2)
    scenario.add_people([(0, 1)], 1.33, exits=["east"])
    run = runner.run_once(scenario)
    results.check_range("Time (s)", run.measure_clearance_time(), 26, 34)
    results.check_range("Sideways drift (m)", float(np.ptp(run.y)), -np.inf, 0.01)


def check_flight_time(
    runner: Runner, results: Results, rise: float, stair_speed: float, factor: float
) -> None:
    run_length = np.sqrt(100 - rise**2)
    scenario = make_flight(rise, run_length)
    scenario.add_people([(-1.5, 0)], stair_speed * run_length / 10 / factor)
    run = runner.run_once(scenario)
    time = float(run.find_first_times(run.x >= run_length)[0] - run.find_first_times(run.x >= 0)[0])
    results.check_range("Time on the stairs (s)", time, 10 / stair_speed - 0.5, 10 / stair_speed + 0.5)


def verify_rimea_2(runner: Runner, results: Results) -> None:
    """One person climbs stairs 10 m long. The free speed is the one that the documented factor of 0.42 turns
    into 0.5 m/s along the slope."""
    check_flight_time(runner, results, 5, 0.5, 0.42)


def verify_rimea_3(runner: Runner, results: Results) -> None:
    """The same stairs downwards, with the factor of 0.54 and 0.75 m/s along the slope."""
    check_flight_time(runner, results, -5, 0.75, 0.54)


def verify_rimea_4(runner: Runner, results: Results) -> None:
    """A corridor of 1,000 m by 10 m is filled with people who walk at 1.2 to 1.4 m/s. Speed is averaged from
    x = 450 to 550 m and from 10 to 70 s, for one seed. Single file is the same in a 200 m corridor.
    The added flow criterion runs from Weidmann's capacity to the highest in the Jülich corridor series."""
    speed = {"uniform": [1.2, 1.4]}
    densities = np.array([0.5, 1, 2, 3, 4, 5, 6])
    speeds = []
    for density in densities:
        scenario = make_corridor(1000, 10, duration=70)
        scenario.add_group(int(density * 10000), (0, 0, 1000, 10), speed, exits=["east"])
        speeds.append(measure_speed(runner.engine(scenario, runner.seeds[0], 20), 450, 550, 10, 70))
    line_densities = [0.5, 1, 1.5, 2, 2.5]
    line_speeds = [
        measure_speed(runner.run_once(make_single_file(density, speed, 70)), 95, 105, 10, 70)
        for density in line_densities
    ]
    criterion = "rises by at most 0.05"
    results.check_condition(
        "Speed (m/s) at 0.5, 1, 2, 3, 4, 5, 6 per m²", speeds, criterion, max(np.diff(speeds)) <= 0.05
    )
    results.check_condition(
        "Speed (m/s) in single file at 0.5 to 2.5 per m",
        line_speeds,
        criterion,
        max(np.diff(line_speeds)) <= 0.05,
    )
    results.check_range("Highest flow (1/(m s))", max(speeds * densities), 1.22, 1.6)
    grid = np.linspace(0.3, 5.4, 100)
    weidmann = 1.34 * (1 - np.exp(-1.913 * (1 / grid - 1 / 5.4)))
    for axes, label, power in zip(
        results.create_axes(2), ["speed (m/s)", "flow (1/(m s))"], [0, 1], strict=True
    ):
        axes.plot(densities, speeds * densities**power, "o-", label="Throng")
        axes.plot(grid, weidmann * grid**power, "k--", label="Weidmann")
        axes.set(xlabel="density (1/m²)", ylabel=label)
        axes.legend()


def verify_rimea_5(runner: Runner, results: Results) -> None:
    """Ten people in a room of 8 m by 5 m with a 1 m exit have pre-movement times of 10, 20, ... 100 s. The
    second check repeats the case with 400 seeds: someone who stands in a walker's way for 6 s, next to a
    wall or another person, steps aside before their time."""
    scenario = Scenario((0, 0, 8, 5), (8, 2, 9, 3))
    scenario.add_exit("exit", (8.5, 2, 9, 3))
    delays = np.arange(10, 101, 10)
    for delay in delays:
        scenario.add_group(1, (0, 0, 8, 5), start_delay=int(delay))
    errors = [
        np.abs(
            run.find_first_times(np.hypot(run.compute_rate(run.x), run.compute_rate(run.y)) > 0) - delays
        ).max()
        for run in replace(runner, seeds=range(1, 401)).run_seeds(scenario)
    ]
    results.check_range("Largest error of a first step (s)", max(errors[: len(runner.seeds)]), -np.inf, 0.5)
    results.check_range("Runs of 400 with a larger error", sum(error > 0.5 for error in errors), -np.inf, 0)


def verify_rimea_6(runner: Runner, results: Results) -> None:
    """Twenty people turn a left corner, 2 m wide with arms of 10 m."""
    scenario = Scenario((0, 0, 12, 2), (10, 0, 12, 12))
    scenario.add_exit("exit", (10, 11.5, 12, 12))
    scenario.add_group(20, (0, 0, 6, 2))
    runs = runner.run_seeds(scenario)
    outside = shapely.box(-1, -1, 13, 13).difference(scenario.get_walkable())
    clearance = min(shapely.distance(outside, shapely.points(run.x, run.y)).min() for run in runs)
    results.check_range("Least distance from a centre to a wall (m)", clearance, BODY_RADIUS - 0.001, np.inf)
    results.check_range("Longest time (s)", max(run.measure_clearance_time() for run in runs), -np.inf, 60)
    plot_paths(results.create_axes()[0], scenario, runs[0])


def verify_rimea_7(runner: Runner, results: Results) -> None:
    """Fifty default adults walk 4 m apart. Weidmann's distribution is 1.34 ± 0.26 m/s; the tolerances are
    three standard errors."""
    scenario = make_corridor(40, 200, duration=10)
    scenario.add_people([(1, 2 + 4 * index) for index in range(50)], exits=["east"])
    speeds = np.concatenate(
        [run.compute_rate(run.x)[run.time == 5] for run in runner.run_seeds(scenario, 10)]
    )
    error = 3 * 0.26 / np.sqrt(len(speeds))
    results.check_range("Mean speed (m/s)", speeds.mean(), 1.34 - error, 1.34 + error)
    results.check_range(
        "Standard deviation (m/s)", speeds.std(), 0.26 - error / np.sqrt(2), 0.26 + error / np.sqrt(2)
    )


def verify_rimea_13(runner: Runner, results: Results) -> None:
    """100 people leave a room of 10 m by 10 m over stairs 2 m wide and 5 m long. The criteria are Fruin's
    ranges of horizontal speed, in place of the guideline's figure."""
    axes = results.create_axes()[0]
    means = []
    for direction, rise in [("up", 2.9), ("down", -2.9)]:
        scenario = make_flight(rise, 5, (-2, -1, 0, 1), (-12, -5, -2, 5))
        scenario.add_group(100, (-12, -5, -2, 5))
        runs = runner.run_seeds(scenario, 10)
        means.append(compute_mean(measure_speed(run, 0.5, 4) for run in runs))
        results.check_range(f"Speed {direction} (m/s)", means[-1], *STAIR_SPEEDS[direction])
        points = []
        for run in runs:
            counts = run.count_per_frame(run.select_box((0.5, -1, 4, 1)))
            points += [
                (counts[time] / 7, measure_speed(run, 0.5, 4, time, time + 1))
                for time in np.flatnonzero(counts > 2).tolist()
            ]
        axes.plot(*np.transpose(points), ".", markersize=2, label=direction)
    results.check_increasing("Speed up, down (m/s)", means)
    axes.set(xlabel="density (1/m²)", ylabel="horizontal speed (m/s)", ylim=(0, None))
    axes.legend(markerscale=4)


def measure_used_width(
    run: Trajectories, crossed: np.typing.NDArray[np.bool_], offsets: np.typing.NDArray[np.float64]
) -> float:
    """The width that the central 90% of the crossings span."""
    return float(np.ptp(np.percentile(offsets[run.find_first_samples(crossed)], [5, 95])))


def verify_rimea_15(runner: Runner, results: Results) -> None:
    """500 people start in 20 m by 6 m and walk a 20 m wide street: 44 m straight, round a corner, or 75.4 m
    straight. The used width is an added criterion."""
    corner = Scenario((0, 0, 20, 44), (0, 24, 40, 44))
    corner.add_exit("exit", (39, 24, 40, 44))
    straights = [Scenario((0, 0, 20, length)) for length in (44, 75.4)]
    for straight, length in zip(straights, (44, 75.4), strict=True):
        straight.add_exit("exit", (0, length - 1, 20, length))
    scenarios = [straights[0], corner, straights[1]]
    for scenario in scenarios:
        scenario.add_group(500, (0, 0, 20, 6))
    runs = [runner.run_seeds(scenario, 5) for scenario in scenarios]
    times = [compute_mean(run.measure_clearance_time() for run in seed_runs) for seed_runs in runs]
    results.check_increasing("Time (s): short, corner, long", times)
    for scenario in scenarios:
        scenario.items["groups"].clear()
        scenario.add_group(500, (0, 0, 20, 6), 1.34)
    times = [runner.measure_mean(scenario, interval_ticks=5) for scenario in scenarios]
    results.check_increasing("The same with equal speeds", times)
    width = compute_mean(
        measure_used_width(run, run.y - 24 > 20 - run.x, np.hypot(run.x - 20, run.y - 24)) for run in runs[1]
    )
    results.check_range("Width used by 90% at the corner (m)", width, 10, np.inf)
    for axes, scenario, seed_runs in zip(results.create_axes(3, 4), scenarios, runs, strict=True):
        plot_paths(axes, scenario, seed_runs[0])


def verify_rimea_16(runner: Runner, results: Results) -> None:
    """Default adults walk in single file in a 200 m corridor; speed is averaged from x = 80 to 120 m and from
    10 to 40 s."""
    densities, lows, highs = np.transpose(SINGLE_FILE_BAND)
    measure = partial(measure_speed, min_x=80, max_x=120, start=10, end=40)
    speeds = np.array(
        [runner.measure_mean(make_single_file(density, None, 40), measure, 10) for density in densities]
    )
    results.check_range(
        "Share of densities within the 10-90% band",
        np.mean((lows <= speeds) & (speeds <= highs)),
        0.75,
        np.inf,
    )
    axes = results.create_axes()[0]
    axes.fill_between(densities, lows, highs, color="lightgray", label="measured, 10-90%")
    axes.plot(densities, speeds, "o-", label="Throng")
    axes.set(xlabel="density (1/m)", ylabel="speed (m/s)")
    axes.legend()


CASES = [
    Case("RiMEA 1: corridor", verify_rimea_1, True),
    Case("RiMEA 2: stairs up", verify_rimea_2, True),
    Case("RiMEA 3: stairs down", verify_rimea_3, True),
    Case("RiMEA 4: fundamental diagram", verify_rimea_4, False),
    Case("RiMEA 5: pre-movement time", verify_rimea_5, True),
    Case("RiMEA 6: corner", verify_rimea_6, True),
    Case("RiMEA 7: speed distribution", verify_rimea_7, True),
    Case("RiMEA 13: fundamental diagram on stairs", verify_rimea_13, True),
    Case("RiMEA 15: crowd round a corner", verify_rimea_15, True),
    Case("RiMEA 16: single file", verify_rimea_16, True),
]
