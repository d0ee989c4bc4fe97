"""The density of a queue at a limited exit (journal/bugs/F9-queue-at-limit-too-dense.md)."""

import json
import statistics
from pathlib import Path

import pytest
import shapely
from shapely.affinity import rotate
from throng_cli import run_throng

# In persons per square metre, from docs/model.md.
MAX_QUEUE_DENSITY = 5


def create_gate_scenario(**group_keys: object) -> dict[str, object]:
    """300 people before a gate of 1.2 m in a plan that is rotated by 30 degrees."""

    def format_rotated(area: shapely.Geometry) -> str:
        return str(shapely.to_wkt(rotate(area, 30, origin=(0, 0)), rounding_precision=3))

    walkable_area = shapely.box(-20, -50, 20, -30).union(shapely.box(-0.6, -30, 0.6, -27))
    gate_area = shapely.box(-0.6, -27.5, 0.6, -27)
    return {
        "levels": [{"id": "ground", "walkable": format_rotated(walkable_area)}],
        "exits": [{"id": "gate", "area": format_rotated(gate_area), "flow_limit": 0.08}],
        "groups": [
            {
                "id": "crowd",
                "count": 300,
                **group_keys,
                "area": format_rotated(shapely.box(-20, -50, 20, -35)),
            }
        ],
    }


def measure_peak_density(scenario: dict[str, object], tick_count: int, output_directory: Path) -> float:
    path = output_directory.with_suffix(".json")
    path.write_text(json.dumps(scenario))
    run_throng("reference", path, "--ticks", tick_count, "--threads", 1, "--output", output_directory)
    return float(json.loads(run_throng("report", output_directory, "--json"))["peak_density"])


def measure_peak_densities(directory: Path, max_start_delay_s: float) -> list[float]:
    """For six seeds."""
    scenario = create_gate_scenario(start_delay={"uniform": [0, max_start_delay_s]})
    return [
        measure_peak_density(scenario | {"seed": seed}, 3000, directory / f"run-{seed}")
        for seed in range(1, 7)
    ]


def test_queue_with_the_default_seed_and_start_keeps_the_documented_density(tmp_path: Path) -> None:
    assert measure_peak_density(create_gate_scenario(), 4000, tmp_path / "run") <= MAX_QUEUE_DENSITY


def test_queue_at_an_oblique_limited_gate_keeps_the_documented_density(tmp_path: Path) -> None:
    assert statistics.mean(measure_peak_densities(tmp_path, 120)) <= MAX_QUEUE_DENSITY


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue F9")
def test_crowd_that_arrives_at_once_never_exceeds_the_documented_density(tmp_path: Path) -> None:
    assert max(measure_peak_densities(tmp_path, 0)) <= MAX_QUEUE_DENSITY
