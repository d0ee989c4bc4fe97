"""Trains, from the scenario to reports, forks and studies (docs/transit.md)."""

import json
from pathlib import Path

import pytest
import throng
from throng_cli import run_throng


def format_box(min_x, min_y, max_x, max_y):
    return f"(({min_x} {min_y}, {max_x} {min_y}, {max_x} {max_y}, {min_x} {max_y}, {min_x} {min_y}))"


def make_platform(length, width, door_count, passenger_count, **train):
    centers = [length * (door + 0.5) / door_count for door in range(door_count)]
    doors = ", ".join(format_box(x - 0.7, width - 0.5, x + 0.7, width) for x in centers)
    passengers = {"id": "rail", "count": passenger_count, "exits": ["line"], "fallback": False}
    return {
        "levels": [{"id": "platform", "walkable": "POLYGON " + format_box(0, 0, length, width)}],
        "exits": [
            {"id": "line", "area": f"MULTIPOLYGON ({doors})", **train},
            {"id": "street", "area": "POLYGON " + format_box(0, 0, 1, width)},
        ],
        "groups": [passengers | {"area": "POLYGON " + format_box(1, 0, length, width - 0.6)}],
    }


@pytest.fixture
def small_platform(write_scenario):
    timetable = {"start": 20, "headway": 50, "dwell": 30}
    return write_scenario(
        **make_platform(24, 8, 2, 100, capacity=40, timetable=timetable),
        sources=[{"id": "arrivals", "alight_from": "line", "count": 15, "per_arrival": 10}],
        variants=[{"id": "late", "events": [{"time": 45, "start": "line"}]}],
    )


def test_nine_trains_take_8030_passengers(write_scenario, tmp_path):
    timetable = {"start": 300, "headway": 240, "dwell": 60}
    scenario = write_scenario(**make_platform(200, 20, 16, 8030, capacity=1000, timetable=timetable))
    run_throng("reference", scenario, "--output", tmp_path / "run", "--threads", 4)
    report = throng.Run(tmp_path / "run").read_report()
    departures = report["services"]["line"]["departures"]
    assert [departure["load"] for departure in departures[:7]] == [1000] * 7
    assert (len(departures), departures[-1]["time"], report["end_reason"]) == (9, 2280, "evacuated")
    # The mean passenger takes the train halfway between the fourth and the fifth, and boards after 23 s.
    assert report["services"]["line"]["mean_waiting_time"] == pytest.approx(300 + 3.5 * 240 + 23, rel=0.05)


def test_a_cluster_run_and_its_forks_equal_their_references(small_platform, tmp_path):
    run = throng.run_scenario(small_platform, tmp_path / "run", nodes=3, split_threshold=20)
    service = run.read_report()["services"]["line"]
    assert service["departures"] == [
        {"time": 50, "load": 40},
        {"time": 100, "load": 40},
        {"time": 150, "load": 20},
    ]
    assert (service["alighted_count"], service["mean_load"]) == (15, 33.3)
    for name, options in {"late": ["--variant", "late"], "closed": ["--close", "line@60"]}.items():
        run_throng("fork", tmp_path / "run", *options, "--output", tmp_path / name)
        run_throng("reference", small_platform, *options, "--output", tmp_path / f"{name}-reference")
        expected_digests = throng.Run(tmp_path / f"{name}-reference").read_digests()
        assert throng.Run(tmp_path / name).read_digests().equals(expected_digests)
    report = throng.Run(tmp_path / "closed").read_report()
    assert (report["end_reason"], report["trapped_count"], report["unborn_count"]) == ("trapped", 60, 5)


def test_reports_comparisons_and_studies_have_the_service(small_platform, tmp_path):
    baseline, late = tmp_path / "baseline", tmp_path / "late"
    run_throng("reference", small_platform, "--output", baseline)
    run_throng("reference", small_platform, "--variant", "late", "--output", late)
    assert "Mean wait (s)" in run_throng("report", baseline, "--text")
    assert "services,line,boarded_count,100" in run_throng("report", baseline, "--csv")
    run_throng("report", baseline, "--output", tmp_path / "report.html")
    assert "Persons waiting" in (tmp_path / "report.html").read_text()
    change = json.loads(run_throng("compare", baseline, late, "--json"))["services"]["line"]
    assert change["mean_waiting_time"]["difference"] == pytest.approx(25, abs=3)
    assert "Mean wait (s)" in run_throng("compare", baseline, late, "--text")
    run_throng("study", small_platform, "--seeds", 3, "--output", tmp_path / "study")
    study = json.loads((tmp_path / "study/study.json").read_text())
    (case,) = study["variants"]
    assert case["services"]["line"]["difference"]["mean_waiting_time"]["mean"] == pytest.approx(25, abs=3)


def test_the_stadium_example_meets_its_hand_calculation(tmp_path):
    scenario = Path(__file__).parents[2] / "examples/stadium-station.yaml"
    run_throng("reference", scenario, "--output", tmp_path / "reference", "--threads", 2)
    reference = throng.Run(tmp_path / "reference")
    report = reference.read_report()
    last_times = [
        max(door["last_time"] for name, door in report["doors"].items() if name.startswith(prefix))
        for prefix in ("stadium-gate", "ticket-gate")
    ]
    last_times += [report["services"]["lift"]["last_boarding_time"], report["evacuation_time"]]
    assert last_times == pytest.approx([358, 864, 393, 1100], rel=0.1)
    loads = [departure["load"] for departure in report["services"]["line-1"]["departures"]]
    assert loads == pytest.approx([437, 500, 500, 500, 500, 275], rel=0.1)
    # Up to the departure of the first train.
    run = throng.run_scenario(scenario, tmp_path / "run", nodes=3, split_threshold=500, ticks=2400)
    assert run.read_digests().equals(reference.read_digests()[:2401])
