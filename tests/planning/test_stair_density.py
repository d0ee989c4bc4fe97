"""The density of a stair, and of the floor under it."""

import collections
import csv
import json
from pathlib import Path

import pytest
from throng_cli import run_throng


def make_stair_scenario(write_scenario, groups, foot_x=20):
    return write_scenario(
        duration=60,
        levels=[
            {"id": "ground", "walkable": "POLYGON ((0 0, 30 0, 30 10, 0 10, 0 0))"},
            {"id": "gallery", "elevation": 8, "walkable": "POLYGON ((-10 0, 0 0, 0 10, -10 10, -10 0))"},
        ],
        connectors=[
            {
                "id": "stair",
                "kind": "stairs",
                "from": {"level": "gallery", "edge": [[0, 4], [0, 6]]},
                "to": {"level": "ground", "edge": [[foot_x, 4], [foot_x, 6]]},
            }
        ],
        exits=[{"id": "end", "level": "ground", "area": "POLYGON ((29 0, 30 0, 30 10, 29 10, 29 0))"}],
        groups=groups,
    )


@pytest.mark.parametrize("command", ["reference", "run"])
def test_people_on_a_stair_do_not_congest_the_floor_under_it(write_scenario, tmp_path, command):
    # 15 persons stand under the stair, in the 2 m cell from (10, 4): 3.75 per square metre.
    positions = [[10.2 + 0.4 * column, 4.4 + 0.6 * row] for column in range(5) for row in range(3)]
    groups = [
        {"id": "waiting", "level": "ground", "positions": positions, "start_delay": 100},
        {
            "id": "descending",
            "level": "gallery",
            "area": "POLYGON ((-9 1, -1 1, -1 9, -9 9, -9 1))",
            "count": 30,
        },
    ]
    run_throng(
        command, make_stair_scenario(write_scenario, groups), "--threads", 1, "--output", tmp_path / "run"
    )
    report = json.loads(run_throng("report", tmp_path / "run", "--json"))
    assert report["removal_count"] > 0
    assert (report["peak_density"], report["congested_time"]) == (3.75, 0)


def test_people_beside_each_other_at_the_foot_of_a_stair_count_together(write_scenario, tmp_path):
    # The stair ends in the middle of the cell from (12, 4), where a row of people stands.
    positions = [[13.75, 4.25 + 0.5 * row] for row in range(4)]
    groups = [
        {"id": "waiting", "level": "ground", "positions": positions, "start_delay": 100},
        {
            "id": "descending",
            "level": "gallery",
            "area": "POLYGON ((-9 1, -1 1, -1 9, -9 9, -9 1))",
            "count": 60,
        },
    ]
    run_throng("reference", make_stair_scenario(write_scenario, groups, 13), "--output", tmp_path / "run")
    run_throng(
        "export", tmp_path / "run", "--format", "csv", "--every", 10, "--output", tmp_path / "agents.csv"
    )
    rows = csv.DictReader((tmp_path / "agents.csv").read_text().splitlines())
    counts = collections.Counter(
        row["tick"] for row in rows if 12 <= float(row["x"]) < 14 and 4 <= float(row["y"]) < 6
    )
    spots = json.loads(run_throng("report", tmp_path / "run", "--json"))["hot_spots"]
    assert [spot["peak_density"] for spot in spots if (spot["x"], spot["y"]) == (13, 5)] == [
        max(counts.values()) / 4
    ]


def make_box(west, south, east, north):
    return f"POLYGON (({west} {south}, {east} {south}, {east} {north}, {west} {north}))"


def make_queues(elevations, head_x):
    """For each (foot, head) of `elevations`, a stair of the same footprint on which a crowd queues."""
    sections = collections.defaultdict(list)
    foot_edge = [[head_x + 8, 4], [head_x + 8, 8]]
    for index, (foot_z, head_z) in enumerate(elevations):
        foot, head = f"foot-{index}", f"head-{index}"
        sections["levels"] += [
            {"id": foot, "elevation": foot_z, "walkable": make_box(head_x + 8, 0, 30, 10)},
            {"id": head, "elevation": head_z, "walkable": make_box(-20, 0, head_x, 10)},
        ]
        head_end = {"level": head, "edge": [[head_x, 4], [head_x, 8]]}
        for section, entry in {
            "connectors": {"from": head_end, "to": {"level": foot, "edge": foot_edge}},
            "doors": {"level": foot, "line": foot_edge, "flow_limit": 0.3},
            "exits": {"level": foot, "area": make_box(29, 0, 30, 10)},
            "groups": {"level": head, "area": make_box(-19, 1, -1, 9), "count": 190},
        }.items():
            sections[section].append({"id": f"{section}-{index}", **entry})
    return sections


def assert_congestion_matches_positions(scenario, directory, get_surface=lambda row: 0):
    """All congested cells of `scenario` are wholly walkable."""
    run_throng("reference", scenario, "--threads", 1, "--output", directory / "run")
    run_throng("export", directory / "run", "--format", "csv", "--every", 10, "--output", directory / "a.csv")
    counts = collections.Counter(
        (row["tick"], float(row["x"]) // 2, float(row["y"]) // 2, get_surface(row))
        for row in csv.DictReader((directory / "a.csv").read_text().splitlines())
    )
    report = json.loads(run_throng("report", directory / "run", "--json"))
    assert report["peak_density"] == max(counts.values()) / 4
    assert report["congested_person_seconds"] == sum(count for count in counts.values() if count > 16) > 0


@pytest.mark.parametrize(("remote_elevations", "head_x"), [([], 1), ([2], 1), ([0.5, 1, 2, 3, 3.5], 0)])
def test_a_queue_on_a_stair_is_not_divided_among_layers(write_scenario, tmp_path, remote_elevations, head_x):
    sections = make_queues([(0, 4)], head_x)
    sections["levels"] += [
        {"id": f"remote-{index}", "elevation": z, "walkable": make_box(100, 10 * index, 105, 10 * index + 5)}
        for index, z in enumerate(remote_elevations)
    ]
    assert_congestion_matches_positions(write_scenario(duration=90, **sections), tmp_path)


def test_the_flights_of_different_storeys_are_not_added(write_scenario, tmp_path):
    scenario = write_scenario(duration=90, **make_queues([(0, 4), (7, 11), (14, 18)], 1))
    assert_congestion_matches_positions(scenario, tmp_path, lambda row: row["group"])


def test_stacked_flights_of_one_layer_are_not_added(write_scenario, tmp_path):
    # The upper flight passes 2.5 m above the lower one, and both are nearest to the elevation of 2.5 m.
    scenario = write_scenario(duration=90, **make_queues([(0, 8), (2.5, 10.5)], 0))
    assert_congestion_matches_positions(scenario, tmp_path, lambda row: row["group"])


def test_remote_levels_do_not_change_the_congestion_of_a_switchback_stairwell(write_scenario, tmp_path):
    def make_end(level, lane):
        return {
            "level": f"level-{level}",
            "edge": [[6.5 if level % 2 else 0.5, y + 2.2 * lane] for y in (0.7, 2.7)],
        }

    def read_congestion(remote_elevations):
        boxes = [make_box(west, 0.7, east, 4.9) for west, east in [(-5, 0.5), (6.5, 8.5), (-40, 0.5)]]
        boxes += [
            make_box(100 + 10 * index, 0, 105 + 10 * index, 5) for index in range(len(remote_elevations))
        ]
        scenario = write_scenario(
            duration=120,
            levels=[
                {"id": f"level-{index}", "elevation": z, "walkable": boxes[index]}
                for index, z in enumerate([0, 3, 6, *remote_elevations])
            ],
            connectors=[
                {"id": f"flight-{index}", "from": make_end(index + 1, index), "to": make_end(index, index)}
                for index in (0, 1)
            ],
            doors=[{"id": "foot", "level": "level-0", "line": make_end(0, 0)["edge"], "flow_limit": 0.1}],
            exits=[{"id": "out", "level": "level-0", "area": make_box(-5, 0.7, -4, 4.9)}],
            groups=[{"id": "crowd", "level": "level-2", "area": boxes[2], "count": 220}],
        )
        run = tmp_path / f"run-{len(remote_elevations)}"
        run_throng("reference", scenario, "--threads", 1, "--output", run)
        return json.loads(run_throng("report", run, "--json"))["congested_person_seconds"]

    assert read_congestion([]) == read_congestion([0.41 * index for index in range(1, 15)]) > 0


def test_a_comparison_with_a_run_without_surface_cells_measures_both_by_layer(write_scenario, tmp_path):
    stored_run = Path(__file__).parents[1] / "data/stored-run-v3"
    sections = make_queues([(0, 8), (2.5, 8.5)], 0)
    for group in sections["groups"]:
        group.update(area=make_box(-4, 3, 0, 9), count=80)
    run = tmp_path / "run"
    run_throng("reference", write_scenario(duration=5, **sections), "--threads", 1, "--output", run)

    def read_hot_spots(run_a, run_b, side):
        return json.loads(run_throng("compare", run_a, run_b, "--json"))["hot_spots"][side]

    by_layer = read_hot_spots(stored_run, run, "b")
    assert by_layer == read_hot_spots(run, stored_run, "a") != read_hot_spots(run, run, "a")
