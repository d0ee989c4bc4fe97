"""The density of a stair, and of the floor under it."""

import collections
import csv
import json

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
