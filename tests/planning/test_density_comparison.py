"""How `compare` and `study` subtract the densities of two runs."""

import json

import pytest
import shapely
from throng_cli import run_throng

DENSITY_KEYS = ("peak_density", "congested_time", "congested_person_seconds")
# A hall with two equal corridors, 4 m apart.
CORRIDORS = {"south": shapely.box(12, 2, 18, 3.2), "north": shapely.box(12, 6, 18, 7.2)}
HALL = {
    "duration": 40,
    "levels": [
        {"id": "hall", "walkable": shapely.union_all([shapely.box(0, 0, 12, 10), *CORRIDORS.values()]).wkt}
    ],
    "exits": [
        {"id": name, "area": (area & shapely.box(17, 0, 18, 10)).wkt} for name, area in CORRIDORS.items()
    ],
    "groups": [{"id": "crowd", "area": shapely.box(0, 0, 12, 10).wkt, "count": 150, "exits": ["south"]}],
}


def test_a_queue_that_moves_to_the_next_exit_is_a_worsened_location(write_scenario, tmp_path):
    scenario = write_scenario(**HALL)
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "a")
    for command in ("reference", "study"):
        run_throng(command, scenario, "--close", "south", "--threads", 1, "--output", tmp_path / command)
    comparison = json.loads(run_throng("compare", tmp_path / "a", tmp_path / "reference", "--json"))
    variant = json.loads((tmp_path / "study/study.json").read_text())["variants"][0]
    for result in (comparison, variant):
        [location] = [spot for spot in result["worsened_locations"] if spot["added_person_seconds"] > 1000]
        assert 6 <= location["y"] <= 8


@pytest.mark.parametrize("closure_time", [20, 20.5])
def test_a_crowd_that_both_runs_trap_is_not_added_by_the_longer_run(write_scenario, tmp_path, closure_time):
    office = shapely.box(100, 0, 180, 4)
    office_exits = {"near": shapely.box(100, 0, 101, 4), "far": shapely.box(179, 0, 180, 4)}
    scenario = write_scenario(
        levels=[
            {"id": "hall", "walkable": shapely.from_wkt(HALL["levels"][0]["walkable"]).union(office).wkt}
        ],
        exits=[HALL["exits"][0], *({"id": name, "area": area.wkt} for name, area in office_exits.items())],
        groups=[*HALL["groups"], {"id": "office", "positions": [[103, 2]]}],
        events=[{"time": closure_time, "close": "south"}],
    )
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "a")
    for command in ("reference", "study"):
        run_throng(command, scenario, "--close", "near", "--threads", 1, "--output", tmp_path / command)
    report = json.loads(run_throng("report", tmp_path / "a", "--json"))
    assert report["end_reason"] == "trapped"
    assert report["peak_density"] > 2.15
    comparison = json.loads(run_throng("compare", tmp_path / "a", tmp_path / "reference", "--json"))
    assert comparison["ticks"]["difference"] > 100
    assert [comparison[key]["difference"] for key in DENSITY_KEYS] == [0, 0, 0]
    variant = json.loads((tmp_path / "study/study.json").read_text())["variants"][0]
    assert comparison["worsened_locations"] == variant["worsened_locations"] == []


def test_a_crowd_that_both_runs_trap_on_stairs_is_not_added_by_the_longer_run(write_scenario, tmp_path):
    scenario = write_scenario(
        levels=[
            {"id": "upper", "elevation": 4, "walkable": shapely.box(0, 0, 12, 10).wkt},
            {"id": "ground", "walkable": (shapely.box(20, 0, 24, 10) | shapely.box(100, 0, 180, 4)).wkt},
        ],
        connectors=[
            {
                "id": "stairs",
                "kind": "stairs",
                "from": {"level": "upper", "edge": [[12, 3], [12, 6]]},
                "to": {"level": "ground", "edge": [[20, 3], [20, 6]]},
            }
        ],
        exits=[
            {"id": "gate", "level": "ground", "area": shapely.box(21, 4, 22, 5).wkt, "flow_limit": 0.5},
            {"id": "near", "level": "ground", "area": shapely.box(100, 0, 101, 4).wkt},
            {"id": "far", "level": "ground", "area": shapely.box(179, 0, 180, 4).wkt},
        ],
        groups=[
            {"id": "crowd", "level": "upper", "area": shapely.box(0, 0, 12, 10).wkt, "count": 250},
            {"id": "office", "level": "ground", "positions": [[103, 2]]},
        ],
        events=[{"time": 30.5, "close": "gate"}],
    )
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "a")
    run_throng("reference", scenario, "--close", "near", "--threads", 1, "--output", tmp_path / "b")
    trapped = json.loads(run_throng("report", tmp_path / "a", "--json"))["trapped"]
    assert sum(0 < agent["z"] < 4 for agent in trapped) > 40
    comparison = json.loads(run_throng("compare", tmp_path / "a", tmp_path / "b", "--json"))
    assert comparison["ticks"]["difference"] > 100
    assert [comparison[key]["difference"] for key in DENSITY_KEYS] == [0, 0, 0]
    assert comparison["worsened_locations"] == []


def compare_attendances(write_scenario, directory, late_count):
    """Compares the hall with itself, after adding `late_count` agents who are due after the end."""
    source = {"id": "late", "area": shapely.box(0, 0, 2, 2).wkt, "start": 100, "end": 80_000}
    for name, count in (("a", 1), ("b", late_count)):
        scenario = write_scenario(**HALL, sources=[source | {"count": count}])
        run_throng("reference", scenario, "--threads", 1, "--output", directory / name)
    return json.loads(run_throng("compare", directory / "a", directory / "b", "--json"))


def test_both_runs_are_sampled_at_the_same_ticks(write_scenario, tmp_path):
    comparison = compare_attendances(write_scenario, tmp_path, 50_000)
    assert comparison["congested_time"]["a"] > 0
    assert [comparison[key]["difference"] for key in DENSITY_KEYS] == [0, 0, 0]
    assert comparison["worsened_locations"] == []


def test_densities_of_different_cell_sizes_are_not_subtracted(write_scenario, tmp_path):
    comparison = compare_attendances(write_scenario, tmp_path, 500_000)
    assert [comparison[key]["difference"] for key in DENSITY_KEYS] == [None, None, None]
    for option in ("--text", "--html"):
        assert "A has cells of 2 m and B of 4 m" in run_throng(
            "compare", tmp_path / "a", tmp_path / "b", option
        )


def test_a_floor_whose_crowd_only_stays_longer_has_maps(write_scenario, tmp_path):
    room = shapely.box(0, 0, 2, 2).wkt
    for name, start_delay in (("a", 5), ("b", 30)):
        scenario = write_scenario(
            levels=[{"id": "room", "walkable": room}],
            exits=[{"id": "east", "area": shapely.box(1.6, 0, 2, 2).wkt}],
            groups=[
                {
                    "id": "crowd",
                    "area": shapely.box(0, 0, 1.6, 2).wkt,
                    "count": 10,
                    "start_delay": start_delay,
                }
            ],
        )
        run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / name)
    assert "<h3>room (elevation 0 m)</h3>" in run_throng("compare", tmp_path / "a", tmp_path / "b", "--html")
