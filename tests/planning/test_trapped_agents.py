"""The count of trapped agents, for pedestrians who wait in a zone."""

import json

import pytest
import shapely
from throng_cli import run_throng

WARD_AREA = shapely.box(0, 0, 6, 2).wkt
VIAS = [{"zone": "ward", "until": 90}]
WARD = {
    "levels": [{"id": "ground", "walkable": shapely.box(0, 0, 20, 2).wkt}],
    "doors": [{"id": "door", "line": [[10, 0], [10, 2]]}],
    "exits": [{"id": "east", "area": shapely.box(19, 0, 20, 2).wkt}],
    "zones": [{"id": "ward", "area": WARD_AREA}],
    "groups": [{"id": "patients", "area": WARD_AREA, "count": 5, "via": VIAS}],
}


def run_and_report(scenario, output_directory, *options):
    run_throng("reference", scenario, *options, "--threads", 1, "--output", output_directory)
    return json.loads(run_throng("report", output_directory, "--json"))


@pytest.mark.parametrize(("tick_count", "expected_count"), [(10, 0), (11, 5), (300, 5), (301, 0)])
def test_people_who_wait_in_a_sealed_zone_are_trapped(write_scenario, tmp_path, tick_count, expected_count):
    options = ("--close", "door@1", "--open", "door@30", "--ticks", tick_count)
    report = run_and_report(write_scenario(**WARD), tmp_path / "run", *options)
    assert report["trapped_count"] == expected_count


def test_a_run_with_a_sealed_zone_lasts_to_its_until_and_equals_a_fork(write_scenario, tmp_path):
    scenario = write_scenario(**WARD)
    report = run_and_report(scenario, tmp_path / "whole", "--close", "door@20")
    assert (report["end_reason"], report["trapped_count"], report["ticks"]) == ("trapped", 5, 901)
    run_and_report(scenario, tmp_path / "open")
    run_throng("fork", tmp_path / "open", "--tick", 200, "--close", "door@20", "--output", tmp_path / "fork")
    assert run_throng("digest", tmp_path / "fork") == run_throng("digest", tmp_path / "whole")


def test_a_closure_that_ends_before_until_moves_nobody(write_scenario, tmp_path):
    # The source overfills the zone, so that its spawn points evict those who wait.
    source = {"id": "arrivals", "area": WARD_AREA, "count": 200, "end": 10, "via": VIAS}
    levels = [{"id": "ground", "walkable": WARD_AREA}]
    exits = [{"id": "east", "area": shapely.box(5, 0, 6, 2).wkt}]
    scenario = write_scenario(levels=levels, exits=exits, zones=WARD["zones"], sources=[source], duration=100)
    for name, options in (("open", ()), ("closed", ("--close", "east@1", "--open", "east@80"))):
        run_and_report(scenario, tmp_path / name, *options)
    open_digests, closed_digests = (
        run_throng("digest", tmp_path / name).splitlines() for name in ("open", "closed")
    )
    assert open_digests[500] != closed_digests[500]
    assert open_digests[810:] == closed_digests[810:]
