"""Shuttles and lifts on a cluster, in forks and studies, and through the Python client."""

import json
from pathlib import Path

import pytest
import throng
from gis_files import make_rectangle
from throng_cli import run_throng, start_cluster

EXAMPLE = Path(__file__).parents[2] / "examples/shuttle.yaml"
LIFT_DOOR = [[4, 14], [6, 14]]


@pytest.fixture
def town(write_scenario, tmp_path):
    """Households and the wheelchair users of a deck take a shuttle to a shelter that nobody can walk to."""
    (tmp_path / "census.csv").write_text("x,y,population\n25,8,30\n")
    ground = "MULTIPOLYGON (((0 2, 50 2, 50 14, 0 14, 0 2)), ((190 2, 210 2, 210 14, 190 14, 190 2)))"
    return write_scenario(
        levels=[
            {"id": "ground", "walkable": ground},
            {"id": "deck", "elevation": 8, "walkable": make_rectangle(0, 6, 12, 14)},
        ],
        connectors=[
            {
                "id": "lift",
                "kind": "lift",
                "from": {"level": "deck", "edge": LIFT_DOOR},
                "to": {"level": "ground", "edge": LIFT_DOOR},
                "travel_time": 4,
                "dwell": 3,
            }
        ],
        roads=[{"id": "street", "level": "ground", "line": [[-30, 0], [240, 0]]}],
        zones=[
            {"id": "stop", "level": "ground", "area": make_rectangle(10, 2, 20, 8)},
            {"id": "forecourt", "level": "ground", "area": make_rectangle(195, 2, 205, 8)},
        ],
        exits=[{"id": "shelter", "level": "ground", "area": make_rectangle(190, 13, 210, 14)}],
        shuttles=[
            {"id": "line", "count": 2, "capacity": 12, "dwell": 20}
            | {"from": [0, 0], "stops": ["stop"], "to": "forecourt"}
        ],
        profiles=[{"id": "wheelchair", "radius": 0.4, "step_free": True}],
        groups=[
            {"id": "above", "level": "deck", "area": make_rectangle(1, 7, 11, 13), "count": 8}
            | {"profile": "wheelchair", "shuttle": "line"}
        ],
        households=[
            {
                "id": "residents",
                "census": {"file": "census.csv", "count": "population", "x": "x", "y": "y", "radius": 20},
                "size": 2.5,
                "departure": {"uniform": [0, 20]},
                "modes": [{"id": "bus", "share": 1, "shuttle": "line"}],
            }
        ],
    )


def test_a_cluster_that_loses_a_node_holds_each_passenger_once(town, tmp_path):
    reference = tmp_path / "reference"
    run_throng("reference", town, "--output", reference)
    with start_cluster(tmp_path / "cluster", "--nodes", 4, "--hosts", 4, "--threads", 1) as cluster:
        location = cluster.submit_run(town, "--rate", 300, "--split-threshold", 6, "--round-ticks", 10)
        cluster.wait_for_ticks(location, 150)
        node_id = max(cluster.get_status()["nodes"], key=lambda node: node["region_count"])["id"]
        cluster.kill_processes([cluster.list_processes("node")[node_id]])
        cluster.wait_for_end(location)
        assert run_throng("digest", location) == run_throng("digest", reference)
        run = throng.Run(location)
        report, persons, agents = run.read_report(), run.read_persons(300), run.read_frame(300)
    assert (report["end_reason"], report["exited_count"], report["remaining_count"]) == ("evacuated", 38, 0)
    assert set(report["groups"]) == {"above", "residents/bus"}
    assert persons["persons"].sum() == 38
    carriers = persons[persons["kind"].isin(["bus", "cabin"])]
    assert list(zip(carriers["group"], carriers["persons"], strict=True)) == [("line", 0)] * 2 + [("lift", 0)]
    passengers = persons[persons["carrier"].notna()]
    assert len(passengers) > 0
    assert set(passengers["carrier"]) <= set(carriers.index)
    assert list(passengers.index) == list(agents[agents["kind"] == "passenger"].index)


@pytest.mark.parametrize("service", ["lift", "line"])
def test_a_fork_that_closes_a_service_equals_the_whole_run(town, tmp_path, service):
    run_throng("reference", town, "--output", tmp_path / "parent")
    run_throng("fork", tmp_path / "parent", "--tick", 153, "--close", service, "--output", tmp_path / "fork")
    run_throng("reference", town, "--close", f"{service}@15.3", "--output", tmp_path / "whole")
    assert run_throng("digest", tmp_path / "fork") == run_throng("digest", tmp_path / "whole")
    run = throng.Run(tmp_path / "fork")
    report = run.read_report()
    assert report["end_reason"] == "trapped"
    assert 0 < report["trapped_count"] == 38 - report["exited_count"] < 38
    assert set(run.read_frame(report["ticks"] - 1)["kind"]) == {"pedestrian"}


def test_the_variants_of_the_example_change_its_outcome(tmp_path):
    def run_variant(*options):
        directory = tmp_path / "-".join(("run", *options))
        run_throng("reference", EXAMPLE, "--threads", 1, "--output", directory, *options)
        return json.loads(run_throng("report", directory, "--json"))

    baseline = run_variant()
    assert baseline["end_reason"] == "evacuated"
    assert 0 < run_variant("--variant", "lift-fails")["trapped_count"] < 10
    assert run_variant("--variant", "more-buses")["evacuation_time"] < baseline["evacuation_time"]
    assert run_variant("--variant", "late-buses")["evacuation_time"] > baseline["evacuation_time"] + 300
