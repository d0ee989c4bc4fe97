"""Known limits of the count of trapped agents."""

import json
from pathlib import Path

import pytest
from throng_cli import run_throng


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README, known issue Q6")
def test_people_who_wait_in_a_sealed_zone_are_trapped(tmp_path: Path) -> None:
    ward = "POLYGON ((0 0, 6 0, 6 2, 0 2))"
    scenario = {
        "levels": [{"id": "ground", "walkable": "POLYGON ((0 0, 20 0, 20 2, 0 2))"}],
        "doors": [{"id": "door", "line": [[10, 0], [10, 2]]}],
        "exits": [{"id": "east", "area": "POLYGON ((19 0, 20 0, 20 2, 19 2))"}],
        "zones": [{"id": "ward", "area": ward}],
        "groups": [{"id": "patients", "area": ward, "count": 5, "via": [{"zone": "ward", "until": 600}]}],
    }
    path = tmp_path / "scenario.json"
    path.write_text(json.dumps(scenario))
    run_throng("reference", path, "--close", "door@1", "--ticks", 300, "--output", tmp_path / "run")
    assert json.loads(run_throng("report", tmp_path / "run", "--json"))["trapped_count"] == 5
