"""Pedestrians behind a closed door on wide stairs (journal/bugs/oscillation-on-wide-stairs.md)."""

import json
from pathlib import Path

import pytest
import shapely
from throng_cli import run_throng


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue oscillation-on-wide-stairs")
def test_everybody_passes_a_closed_door_over_half_the_foot_of_wide_stairs(tmp_path: Path) -> None:
    scenario = {
        "duration": 600,
        "profiles": [{"id": "adult", "speed": 1}],
        "levels": [
            {"id": "low", "walkable": shapely.box(-20, -8, 25, 48).wkt},
            {"id": "high", "elevation": 3, "walkable": shapely.box(5.9, 0, 21, 40).wkt},
        ],
        "connectors": [
            {
                "id": "stairs",
                "from": {"level": "low", "edge": [[0, 0], [0, 40]]},
                "to": {"level": "high", "edge": [[6, 0], [6, 40]]},
            }
        ],
        "exits": [{"id": "exit", "level": "low", "area": shapely.box(10, -8, 20, -7).wkt}],
        "doors": [{"id": "door", "level": "low", "line": [[0, 0], [0, 20]]}],
        "events": [{"time": 0, "close": "door"}],
        "zones": [
            {"id": "first", "level": "low", "area": shapely.box(-4, 6.17, 0, 8.83).wkt},
            {"id": "second", "level": "low", "area": shapely.box(-4, -0.54, 0, 0.02).wkt},
        ],
        "groups": [{"id": "crowd", "level": "high", "area": shapely.box(6, 0, 21, 40).wkt, "count": 60}],
    }
    path = tmp_path / "scenario.json"
    for seed in range(1, 7):
        path.write_text(json.dumps(scenario | {"seed": seed}))
        output_directory = tmp_path / f"run-{seed}"
        run_throng("reference", path, "--threads", 1, "--digests-only", "--output", output_directory)
        report = json.loads(run_throng("report", output_directory, "--json"))
        assert report["removal_count"] == report["agent_count"]
