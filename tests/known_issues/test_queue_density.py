"""The density of a queue at a limited exit (journal/bugs/F9-queue-at-limit-too-dense.md)."""

import json
from pathlib import Path

import pytest
import shapely
from shapely.affinity import rotate
from throng_cli import run_throng

# In persons per square metre, from docs/model.md.
MAX_QUEUE_DENSITY = 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue F9")
def test_queue_at_an_oblique_limited_gate_keeps_the_documented_density(tmp_path: Path) -> None:
    def format_rotated(area: shapely.Geometry) -> str:
        return str(shapely.to_wkt(rotate(area, 30, origin=(0, 0)), rounding_precision=3))

    walkable_area = shapely.box(-20, -50, 20, -30).union(shapely.box(-0.6, -30, 0.6, -27))
    gate_area = shapely.box(-0.6, -27.5, 0.6, -27)
    scenario = {
        "levels": [{"id": "ground", "walkable": format_rotated(walkable_area)}],
        "exits": [{"id": "gate", "area": format_rotated(gate_area), "flow_limit": 0.08}],
        "groups": [{"id": "crowd", "count": 300, "area": format_rotated(shapely.box(-20, -50, 20, -35))}],
    }
    path = tmp_path / "scenario.json"
    path.write_text(json.dumps(scenario))
    run_throng("reference", path, "--ticks", 4000, "--threads", 1, "--output", tmp_path / "run")
    assert json.loads(run_throng("report", tmp_path / "run", "--json"))["peak_density"] <= MAX_QUEUE_DENSITY
