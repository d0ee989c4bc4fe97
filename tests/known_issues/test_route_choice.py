"""Known limits of the route choice."""

import json
import statistics
from pathlib import Path

import pytest
from road_closure_sweep import MAX_RATIO, MEASURED_SEEDS, make_scenario, measure_evacuation_seconds
from route_choice_sweep import compare_closures, write_layout


def measure_closure_ratio(network_seed: int, road_id: str, directory: Path) -> float:
    """The mean evacuation time with all roads open, over that with `road_id` closed."""
    path = directory / "scenario.json"
    path.write_text(json.dumps(make_scenario(network_seed)))
    open_seconds, closed_seconds = (
        statistics.mean(measure_evacuation_seconds(path, closed_id, seed) for seed in MEASURED_SEEDS)
        for closed_id in (None, road_id)
    )
    return open_seconds / closed_seconds


def test_closing_a_road_does_not_shorten_an_evacuation(tmp_path: Path) -> None:
    assert measure_closure_ratio(225, "road-3", tmp_path) <= MAX_RATIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no toll foresees a queue")
def test_closing_a_door_does_not_shorten_an_evacuation(tmp_path: Path) -> None:
    assert max(compare_closures(write_layout(1052, tmp_path), 3)["ratios"]) <= MAX_RATIO


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each driver minimizes only its own time")
def test_closing_a_road_does_not_shorten_the_evacuation_of_network_20(tmp_path: Path) -> None:
    assert measure_closure_ratio(20, "road-0", tmp_path) <= MAX_RATIO
