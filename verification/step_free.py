"""People with reduced mobility, on ramps and in a lift."""

import numpy as np

from verification.results import Case, Results, plot_paths
from verification.scenario import Runner, Scenario, Trajectories, compute_mean

WHEELCHAIR_USER = {"id": "wheelchair-user", "speed": 0.8, "radius": 0.4, "step_free": True}


def make_two_floors() -> Scenario:
    """Stairs at x = 1 to 3 lead from the hall `ground` down to a platform with the exit."""
    scenario = Scenario((0, 0, 20, 10))
    scenario.add_level("platform", -1, (0, 22, 20, 30))
    scenario.add_stairs("ground", [(1, 10), (3, 10)], "platform", [(1, 22), (3, 22)])
    scenario.add_exit("exit", (0, 29, 6, 30), "platform")
    scenario.items["profiles"].append(WHEELCHAIR_USER)
    return scenario


def add_step_free_connector(scenario: Scenario, kind: str, **fields: float) -> None:
    ends = {
        "from": {"level": "ground", "edge": [(15, 10), (16.5, 10)]},
        "to": {"level": "platform", "edge": [(15, 22), (16.5, 22)]},
    }
    scenario.items["connectors"].append({"id": kind, "kind": kind, **ends, **fields})


def count_on_stairs(run: Trajectories, group: int) -> int:
    return len(run.find_first_samples(run.select_box((0, 10.01, 4, 21.99)) & (run.group == group)))


def verify_reduced_mobility(runner: Runner, results: Results) -> None:
    """24 walkers leave a hall by a ramp of 12 m by 1.5 m, behind a 25th person. That is once another walker,
    and once a wheelchair user of 0.8 m/s and 0.8 m width. Then 10 wheelchair users and 100 walkers start
    beside stairs, 12 m from the ramp. These are this project's set-ups."""
    times = []
    for fields in ({}, {"profile": WHEELCHAIR_USER["id"]}):
        scenario = make_two_floors()
        scenario.items["connectors"].clear()
        add_step_free_connector(scenario, "ramp")
        scenario.add_people([(15.75, 9.5)], **fields)
        scenario.add_group(24, (13, 5, 18, 8.8), 1.25)
        times.append(runner.measure_mean(scenario, lambda run: run.measure_clearance_time(run.y < 22)))
    results.check_increasing("Time until all are down (s): without, with the wheelchair", times)
    scenario = make_two_floors()
    add_step_free_connector(scenario, "ramp")
    scenario.add_group(10, (0, 5, 8, 10), profile=WHEELCHAIR_USER["id"])
    scenario.add_group(100, (0, 0, 8, 10))
    runs = runner.run_seeds(scenario)
    counts = [sum(count_on_stairs(run, group) for run in runs) for group in (0, 1)]
    results.check_condition(
        "On the stairs in all runs: wheelchair users, walkers",
        counts,
        "none, some",
        counts[0] == 0 < counts[1],
    )
    results.check_range("Longest evacuation (s)", max(run.measure_clearance_time() for run in runs), 0, 120)
    plot_paths(results.create_axes()[0], scenario, runs[0])


def measure_lift_time(run: Trajectories) -> float:
    """From the first boarding to the last alighting. A passenger has no samples."""
    rides = np.flatnonzero(~run.get_last_mask()[:-1] & (np.diff(run.time) > 1))
    return float(run.time[rides + 1].max() - run.time[rides].min())


def verify_lift(runner: Runner, results: Results) -> None:
    """30 wheelchair users take a lift for 2, which travels for 15 s and dwells for 15 s at each end. A cycle
    takes 60 s, so the last alights 14 * 60 + 30 = 870 s after the first boards. Then the lift is out of
    service from the start."""
    scenario = make_two_floors()
    add_step_free_connector(scenario, "lift", capacity=2, travel_time=15, dwell=15)
    scenario.add_group(30, (0, 0, 14, 10), profile=WHEELCHAIR_USER["id"])
    runs = runner.run_seeds(scenario)
    results.check_range(
        "First boarding to last alighting (s)",
        compute_mean(map(measure_lift_time, runs)),
        0.98 * 870,
        1.02 * 870,
    )
    results.check_range("On the stairs in all runs", sum(count_on_stairs(run, 0) for run in runs), 0, 0)
    scenario.add_event(0, "lift")
    run = runner.run_once(scenario)
    results.check_range(
        "Still in the hall without the lift", int(np.sum(run.y[run.get_last_mask()] < 10)), 30, 30
    )


CASES = [
    Case("Reduced mobility: ramp and stairs", verify_reduced_mobility, True),
    Case("Reduced mobility: lift", verify_lift, True),
]
