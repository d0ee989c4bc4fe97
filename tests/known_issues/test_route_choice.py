"""Known limits of the route choice."""

import json
import statistics
from pathlib import Path

import pytest
from road_closure_sweep import MAX_RATIO, MEASURED_SEEDS, make_scenario, measure_evacuation_seconds
from route_choice_sweep import compare_closures, write_layout


def test_closing_a_road_does_not_shorten_an_evacuation(tmp_path: Path) -> None:
    path = tmp_path / "scenario.json"
    path.write_text(json.dumps(make_scenario(225)))
    open_seconds, closed_seconds = (
        statistics.mean(measure_evacuation_seconds(path, closed_id, seed) for seed in MEASURED_SEEDS)
        for closed_id in (None, "road-3")
    )
    assert open_seconds <= MAX_RATIO * closed_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no toll foresees a queue")
def test_closing_a_door_does_not_shorten_an_evacuation(tmp_path: Path) -> None:
    assert max(compare_closures(write_layout(1052, tmp_path), 3)["ratios"]) <= MAX_RATIO
