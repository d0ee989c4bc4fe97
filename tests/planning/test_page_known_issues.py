"""Wrong or misleading statements of the viewer and the pages."""

import csv
import json
import re
from urllib.parse import parse_qs, urlsplit

import pytest
import shapely
from throng_cli import run_throng, serve_runs

HALL = [{"id": "hall", "walkable": shapely.box(0, 0, 80, 80).wkt}]


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def read_caption(page, run, tick):
    """Raises Playwright's TimeoutError, which is no expected failure, if the tick is not shown."""
    with serve_runs(run) as url:
        page.goto(f"{url}#tick={tick}")
        page.locator(".frame", has_text=f"tick {tick}:").wait_for()
        return page.locator(".caption").inner_text()


@mark_known_issue("the caption lists the first five closures of a tick, whatever their kind")
def test_caption_names_closed_exits_before_closed_doors(page, write_scenario, tmp_path):
    scenario = write_scenario(
        levels=HALL,
        exits=[{"id": f"gate-{x}", "area": shapely.box(x, 0, x + 1, 1).wkt} for x in (0, 10)],
        doors=[{"id": f"door-{x}", "line": [[x, 0], [x, 80]]} for x in range(30, 80, 10)],
        groups=[{"id": "guest", "positions": [[20, 40]]}],
    )
    closures = [f"--close={name}@1" for name in (*(f"door-{x}" for x in range(30, 80, 10)), "gate-0")]
    run_throng("reference", scenario, *closures, "--threads", 1, "--output", tmp_path / "run")
    assert "gate-0" in read_caption(page, tmp_path / "run", 20).split("closed now: ")[1]


@mark_known_issue("the caption has one entry for the closure and one for the capacity")
def test_caption_lists_an_exit_that_is_full_and_closed_once(page, write_scenario, tmp_path):
    scenario = write_scenario(
        levels=HALL,
        exits=[
            {"id": "ferry", "area": shapely.box(0, 0, 1, 2).wkt, "capacity": 1},
            {"id": "far", "area": shapely.box(79, 78, 80, 80).wkt},
        ],
        groups=[{"id": "guests", "positions": [[2, 1], [15, 1]]}],
    )
    run_throng("reference", scenario, "--close=ferry@20", "--threads", 1, "--output", tmp_path / "run")
    assert read_caption(page, tmp_path / "run", 300).split("closed now: ")[1].count("ferry") == 1


@mark_known_issue("the caption starts with the internal name of the end reason")
def test_caption_of_a_run_that_was_cut_off_omits_the_internal_end_reason(page, cut_off):
    assert "ticks: cut off" not in read_caption(page, cut_off, 10)


@mark_known_issue("the only label is at the centre of the bounding box of all parts")
def test_exit_with_two_distant_parts_has_a_label_at_each(page, write_scenario, tmp_path):
    area = shapely.MultiPolygon([shapely.box(0, 0, 2, 2), shapely.box(78, 78, 80, 80)])
    scenario = write_scenario(
        levels=HALL,
        exits=[{"id": "corners", "area": area.wkt}],
        groups=[{"id": "guest", "positions": [[5, 5]]}],
    )
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(url + "#tick=0&x=40&y=40&distance=150&tilt=0")
        page.locator(".labels span", has_text="corners").first.wait_for()
        assert page.locator(".labels span", has_text="corners").count() == 2


@mark_known_issue("a timer writes the address once per second")
def test_address_has_the_tick_as_soon_as_it_is_shown(page, baseline):
    # Without interval timers, the outcome does not depend on the moment of the jump.
    page.add_init_script("window.setInterval = () => 0")
    with serve_runs(baseline) as url:
        page.goto(url + "#tick=5")
        page.locator("#clock", has_text="(tick 5)").wait_for()
        page.locator("#slider").fill("40")
        page.locator("#clock", has_text="(tick 40)").wait_for()
        assert parse_qs(urlsplit(page.evaluate("location.href")).fragment)["tick"] == ["40"]


@mark_known_issue("the column counts runs, but reads like a count of agents")
def test_study_page_says_that_its_trapped_count_is_of_runs(rooms, tmp_path):
    run_throng("study", rooms, "--seeds", 2, "--variant", "stairs@0", "--output", tmp_path / "study")
    cells = re.findall(r"<td[^>]*>([^<]*)</td>", (tmp_path / "study/study.html").read_text())
    assert "2 trapped" not in cells


@mark_known_issue("parked vehicles take no space, and the viewer draws those at one position as one")
def test_trapped_vehicles_of_one_origin_have_distinct_positions(write_scenario, tmp_path):
    scenario = write_scenario(
        levels=HALL,
        exits=[{"id": "east", "area": shapely.box(497, -3, 503, 3).wkt}],
        roads=[{"id": "road", "line": [[-500, 0], [500, 0]]}],
        vehicles=[{"id": "cars", "count": 20, "from": [-400, 0], "end": 40}],
    )
    run_throng("reference", scenario, "--close=east@0", "--threads", 1, "--output", tmp_path / "run")
    last_tick = json.loads(run_throng("report", tmp_path / "run", "--json"))["ticks"]
    rows = list(csv.DictReader(run_throng("read", tmp_path / "run", "--tick", last_tick - 1).splitlines()))
    assert len({(row["x"], row["y"]) for row in rows}) == len(rows) > 1
