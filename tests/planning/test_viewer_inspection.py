"""The viewer explains a result: agents, shapes, queues, zones and hazards."""

import csv
import json
import math
import re
import shutil
from pathlib import Path

import pytest
from browser import find_pixels, open_view, show_tick
from geometry import make_box
from playwright.sync_api import expect
from throng_cli import run_throng, serve_runs, start_cluster

SELECTION_COLOR = (0xFF, 0xE6, 0x00)


def read_agent(run, tick, agent_id):
    rows = csv.DictReader(run_throng("read", run, "--tick", tick).splitlines())
    return next(row for row in rows if int(row["id"]) == agent_id)


def read_camera_target(url):
    return [float(re.search(f"&{axis}=([^&]+)", url)[1]) for axis in "xyz"]


@pytest.fixture(scope="module")
def town(tmp_path_factory):
    """Cars queue on a slow road, and a flood reaches the west at 20 s and the east at 40 s."""
    directory = tmp_path_factory.mktemp("town")
    scenario = {
        "levels": [{"id": "ground", "walkable": make_box(0, -100, 400, 100)}],
        "exits": [{"id": "bridge", "area": make_box(395, -10, 400, 10)}],
        "roads": [{"id": "<i>avenue</i>", "line": [[0, 0], [400, 0]], "speed_limit": 1.5}],
        "vehicles": [{"id": "cars", "count": 40, "from": [0, 0], "start": 0, "end": 10}],
        "hazards": [
            {
                "id": "flood",
                "start": 5,
                "arrival": [
                    {"time": 15, "area": make_box(0, 20, 200, 100)},
                    {"time": 35, "area": make_box(200, 20, 400, 100)},
                ],
            }
        ],
    }
    (directory / "town.json").write_text(json.dumps(scenario))
    run_throng(
        "reference", directory / "town.json", "--ticks", 400, "--threads", 1, "--output", directory / "run"
    )
    return directory / "run"


def test_clicked_agent_is_described_in_both_runs_and_followed_downstairs(page, baseline, stairs_closed):
    agent = read_agent(baseline, 0, 162)
    with serve_runs(baseline, stairs_closed) as url:
        open_view(page, url, 0, agent["x"], agent["y"], 20, "&z=5&floor=5000")
        page.locator(".panel").first.click()
        expect(page.locator("#subject")).to_have_text("Agent 162")
        expect(page.locator("#facts")).to_contain_text(re.compile("group band.*on the level gallery"))
        page.locator("#follow").check()
        tick = next(tick for tick in range(100, 400, 20) if read_agent(baseline, tick, 162)["z"] == "0.000")
        show_tick(page, tick)
        agent = read_agent(baseline, tick, 162)
        expect(page.locator("#facts")).to_contain_text(
            re.compile("on the level ground.*trapped.*level gallery")
        )
        expect(page).to_have_url(re.compile("floor=0&agent=162&follow=1"))
        expected_target = pytest.approx([float(agent[axis]) for axis in "xyz"], abs=0.011)
        page.wait_for_url(lambda url: read_camera_target(url) == expected_target)
        assert find_pixels(page.locator(".panel canvas").first, SELECTION_COLOR).any()
        show_tick(page, int(page.locator("#slider").get_attribute("max")))
        expect(page.locator("#facts")).to_contain_text("has left the run")
        page.keyboard.press("Escape")
        expect(page.locator("#inspector")).to_be_hidden()


def test_agent_route_searches_up_to_its_radius(page, town):
    with serve_runs(town) as url:
        route = url + "runs/a/ticks/100/agents/"
        state = page.request.get(route + "0?x=400000&y=-90000").json()
        assert (state["kind"], state["group"], state["location"]) == (
            "vehicle",
            "cars",
            "on the road <i>avenue</i>",
        )
        assert page.request.get(route + "0?x=400000&y=-90000&radius=1000").json() is None
        assert page.request.get(route + "4026531840").json() is None, "a spawn point is no agent"
        assert page.request.get(route + "0?x=east").status == 400


def test_clicked_exit_shows_its_count_and_stays_marked_without_names(page, baseline):
    count = json.loads(run_throng("report", baseline, "--json"))["exits"]["near"]["count"]
    with serve_runs(baseline) as url:
        open_view(page, url, 0, 16, 9.5, 30, "&names=0&speed=20")
        expect(page.locator(".labels span")).to_have_count(0)
        page.locator(".panel").click()
        expect(page.locator(".labels span")).to_have_text(["near"])
        expect(page.locator(".labels line")).to_have_count(1)
        expect(page).to_have_url(re.compile("names=0&speed=20&shape=exit%3Anear"))
        last_tick = int(page.locator("#slider").get_attribute("max"))
        show_tick(page, last_tick)
        expect(page.locator("#facts")).to_contain_text(f"{count} agents have passed")
        # Play at the end starts again; the click and the reading share one task, so no time passes.
        page.evaluate("document.getElementById('play').click(); document.getElementById('play').click()")
        expect(page.locator("#clock")).to_contain_text("(tick 0)")


def test_road_shows_its_queue(page, town):
    with serve_runs(town) as url:
        open_view(page, url, 300, 300, 0, 600)
        expect(page.locator(".labels .queue")).to_have_text("<i>avenue</i>: queue of 40")
        expect(page.locator(".frame")).to_contain_text("40 vehicles in queues")
        page.locator(".panel").click()
        expect(page.locator("#subject")).to_have_text("<i>avenue</i> (road)")
        expect(page.locator("#facts")).to_contain_text(
            re.compile(r"eastbound: \d+ vehicles at .* waiting to enter")
        )


def test_hazard_covers_the_cells_that_it_has_reached(page, town):
    with serve_runs(town) as url:
        open_view(page, url, 199, 200, 60, 100, "&names=0")
        expect(page.locator(".frame")).to_contain_text("flood arrives at 20 s")
        page.add_style_tag(content=".caption { display: none }")
        for tick, expected_halves in {199: [False, False], 200: [True, False], 400: [True, True]}.items():
            show_tick(page, tick)
            # The hazard's colour at 45%, over that of the floor.
            is_reached = find_pixels(page.locator(".panel"), (39, 79, 140))
            middle = is_reached.shape[1] // 2
            assert [
                half.mean() > 0.9 for half in (is_reached[:, :middle], is_reached[:, middle:])
            ] == expected_halves


def test_evacuation_zone_shows_its_order(page, tmp_path):
    district = Path(__file__).parents[2] / "examples/district.yaml"
    options = ("--variant", "staged", "--ticks", 1, "--threads", 1, "--output", tmp_path / "run")
    run_throng("reference", district, *options)
    with serve_runs(tmp_path / "run") as url:
        open_view(page, url, 0, 520, 70, 1200)
        expect(page.locator(".labels .status")).to_have_text("uptown (ordered out at 900 s)")
        page.locator(".panel").click()
        expect(page.locator("#subject")).to_have_text("uptown (evacuation zone)")


def test_pickers_cover_both_scenarios_and_a_deleted_run_does_not_stop_the_other(
    page, town, baseline, tmp_path
):
    run = shutil.copytree(town, tmp_path / "run")
    page.set_viewport_size({"width": 360, "height": 640})
    with serve_runs(run, baseline) as url:
        page.goto(url)
        expect(page.locator("#floor option")).to_contain_text(["5 m: gallery", "0 m: ground"])
        expect(page.locator("#location option")).to_contain_text(["bridge (exit)", "near (exit)"])
        expect(page).to_have_title(f"{run} and {baseline} \u2013 Throng")
        assert page.evaluate("document.documentElement.scrollWidth") == 360
        shutil.rmtree(run)
        expect(page.locator(".state").first).to_contain_text("unreachable")
        show_tick(page, 30)
        expect(page.locator(".frame")).to_contain_text(["tick 30 is not available", "tick 30: 163 agents"])


def test_cluster_run_has_its_name_and_owner_and_says_that_it_waits(page, rooms, tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run_url = cluster.submit_run(rooms, "--name", "<i>plan</i>", "--owner", "ana", "--min-nodes", 9)
        with serve_runs(run_url) as url:
            page.goto(url)
            expect(page.locator(".caption .title")).to_have_text("<i>plan</i>, by ana")
            expect(page.locator(".state")).to_have_attribute("data-state", "waiting")
            expect(page.locator(".state")).to_contain_text(re.compile("^waiting.* nodes"))
            expect(page).to_have_title(re.compile("^<i>plan</i> "))


def test_floor_is_filled_except_for_its_holes(page, write_scenario, tmp_path):
    holes = "(5 5, 15 6, 10 15, 5 5), (25 5, 35 5, 35 15, 25 15, 25 5)"
    walkable = f"POLYGON ((0 0, 40 1, 41 30, 20 22, 0 30, 0 0), {holes})"
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": walkable}],
        exits=[{"id": "end", "area": make_box(1, 1, 2, 2)}],
        groups=[{"id": "guest", "positions": [[20, 10]]}],
    )
    run_throng("reference", scenario, "--ticks", 1, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        open_view(page, url, 0, 20, 15, 60, "&names=0")
        page.add_style_tag(content=".caption { display: none }")
        is_floor = find_pixels(page.locator(".panel"), (33, 40, 51))
        metres_per_pixel = 2 * 60 * math.tan(math.radians(20)) / len(is_floor)
        # The shell has 1,031 square metres, and the holes 47.5 and 100. Outlines cover some pixels.
        assert is_floor.sum() * metres_per_pixel**2 == pytest.approx(883.5, rel=0.04)
