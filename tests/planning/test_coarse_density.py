"""The density cells of runs with over 500,000 agents."""

import json

import pytest
from throng_cli import run_throng

CORRIDOR = "POLYGON ((0 0, 20 0, 20 1, 0 1, 0 0))"


@pytest.mark.parametrize("unborn_count", [1, 500_000])
def test_a_crowded_corridor_is_congested_in_a_run_of_any_size(tmp_path, unborn_count):
    # 5 persons per square metre.
    positions = [[0.2 + 0.4 * column, 0.25 + 0.5 * row] for column in range(30) for row in range(2)]
    scenario = {
        "duration": 80_000,
        "levels": [{"id": "ground", "walkable": CORRIDOR}],
        "exits": [{"id": "end", "area": "POLYGON ((19 0, 20 0, 20 1, 19 1, 19 0))"}],
        "groups": [{"id": "waiting", "positions": positions, "start_delay": 100}],
        "sources": [{"id": "late", "area": CORRIDOR, "count": unborn_count, "start": 200, "end": 80_000}],
    }
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    run_throng("reference", tmp_path / "scenario.json", "--ticks", 300, "--output", tmp_path / "run")
    assert json.loads(run_throng("report", tmp_path / "run", "--json"))["peak_density"] == 5
