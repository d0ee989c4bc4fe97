"""The reported flow of limited doors."""

import json
import statistics

from throng_cli import run_throng


def format_box(left, bottom, right, top):
    return f"POLYGON (({left} {bottom}, {right} {bottom}, {right} {top}, {left} {top}, {left} {bottom}))"


def test_a_queue_behind_a_wall_does_not_raise_the_flow_of_a_door_on_an_exit(write_scenario, tmp_path):
    hall = "((0 0, 10 0, 10 10, 9.1 10, 9.1 6, 0 6, 0 0))"
    corridor = "((10.1 -5, 13 -5, 13 9, 10.1 9, 10.1 -5))"
    start_area = format_box(0.5, 0.2, 9.5, 5)
    scenario = write_scenario(
        duration=200,
        levels=[{"id": "ground", "walkable": f"MULTIPOLYGON ({hall}, {corridor})"}],
        exits=[
            {"id": "near", "area": format_box(9.1, 6, 10, 6.3)},
            {"id": "far", "area": format_box(9.1, 9.5, 10, 10)},
            {"id": "corridor", "area": format_box(10.1, 8.5, 13, 9), "flow_limit": 0.1},
        ],
        doors=[{"id": "door", "line": [[9.1, 6.3], [10, 6.3]], "flow_limit": 0.8}],
        groups=[
            {"id": "unrestricted", "area": start_area, "count": 35},
            {"id": "restricted", "area": start_area, "count": 35, "exits": ["far"]},
            {"id": "queue", "area": format_box(10.4, -4.8, 12.8, 8), "count": 90},
        ],
    )

    def measure_flow(seed):
        run = tmp_path / f"run-{seed}"
        run_throng("reference", scenario, "--seed", seed, "--threads", 1, "--output", run)
        return json.loads(run_throng("report", run, "--json"))["doors"]["door"]["flow"]

    assert 0.8 <= statistics.mean(map(measure_flow, range(6))) / (0.9 * 0.8) <= 1.05
