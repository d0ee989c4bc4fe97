import contextlib
import csv
import io
import json
import re
import shutil
import signal
import subprocess

import matplotlib.image
import numpy as np
import pytest
from playwright.sync_api import expect
from throng_cli import (
    call_throng,
    is_running,
    list_children,
    make_command,
    run_throng,
    serve_runs,
    wait_until,
)

SLOW_AGENT_COLOR = (0xFF, 0x5A, 0x4D)
CONGESTED_COLOR = (0xFF, 0x3B, 0x30)
TRAPPED_COLOR = (0xFF, 0x3D, 0xF5)
expect.set_options(timeout=60_000)


def find_pixels(panel, color):
    pixels = matplotlib.image.imread(io.BytesIO(panel.screenshot()))[..., :3]
    return np.abs(pixels * 255 - color).max(axis=2) < 4


def count_slow_agent_pixels(page):
    return int(find_pixels(page.locator(".panel").first, SLOW_AGENT_COLOR).sum())


@contextlib.contextmanager
def start_run(*arguments):
    """Yields the process of `throng run`, and the run's URL once it has a tick."""
    with subprocess.Popen(make_command("run", *arguments), stderr=subprocess.PIPE, text=True) as run:
        try:
            run_url = next(match[0] for line in run.stderr if (match := re.search(r"http://\S+", line)))
            wait_until(lambda: call_throng("read", run_url, "--tick", 0, "--box=0,0,0,1,1,1").returncode == 0)
            yield run, run_url
        finally:
            run.terminate()


def test_floor_picker_selects_the_agents_that_are_drawn(page, baseline):
    with serve_runs(baseline) as url:
        page.goto(url)
        expect(page.locator(".caption")).to_contain_text("tick 0: 163 agents")
        all_floors_count = count_slow_agent_pixels(page)
        page.locator("#floor").select_option("5000")
        page.locator("#slider").fill("1")
        expect(page.locator("#clock")).to_contain_text("(tick 1)")
        page.locator("#slider").fill("0")
        expect(page.locator("#clock")).to_contain_text("(tick 0)")
        assert 0 < count_slow_agent_pixels(page) < all_floors_count / 10


def test_location_picker_moves_the_camera_to_an_exit(page, baseline):
    with serve_runs(baseline) as url:
        page.goto(url)
        expect(page.locator("#location option")).to_contain_text(["near (exit)", "<b>door</b> (door)"])
        page.locator("#location").select_option(label="near (exit)")
        expect(page).to_have_url(re.compile("&x=16&y=9.5&z=0&distance=60"))


def test_two_runs_switch_ticks_together(page, baseline, stairs_closed):
    with serve_runs(baseline, stairs_closed) as url:
        page.goto(url + "#tick=20")
        captions = page.locator(".caption")
        expect(captions).to_contain_text(["tick 20:", "tick 20:"])
        expect(captions.last).to_contain_text("closed: stairs@1")

        delayed_routes = []
        page.route("**/runs/b/ticks/50/entities.bin*", lambda route: delayed_routes.append(route))
        with page.expect_request_finished(lambda request: "/runs/a/ticks/50/entities.bin" in request.url):
            page.locator("#slider").fill("50")
        page.wait_for_timeout(500)
        assert all("tick 20:" in text for text in captions.all_inner_texts())
        delayed_routes[0].continue_()
        expect(captions).to_contain_text(["tick 50:", "tick 50:"])


def test_city_shows_density_and_regions_while_it_runs_then_agents_when_zoomed(page, tmp_path):
    run_throng("generate", "city", "--agents", 120_000, "--output", tmp_path / "city")
    options = ("--ticks", 3000, "--nodes", 3, "--threads", 1, "--rate", 10, "--output", tmp_path / "run")
    with start_run(tmp_path / "city/scenario.yaml", *options) as (_, run_url), serve_runs(run_url) as url:
        page.goto(url + "#regions=1")
        expect(page.locator(".caption")).to_contain_text(re.compile(r"tick 0: .* regions on 3 nodes"))
        expect(page.locator("#legend")).to_contain_text("/m²")
        page.locator("#play").click()
        expect(page.locator("#clock")).not_to_contain_text("(tick 0)")
        page.mouse.move(450, 200)
        for _ in range(30):
            page.mouse.wheel(0, -100)
        expect(page.locator("#legend")).to_contain_text("m/s")


def test_tilted_view_of_a_large_scenario_shows_the_distant_crowd(page, write_scenario, tmp_path):
    street = "POLYGON ((0 0, 60 0, 60 2500, 0 2500, 0 0))"
    scenario = write_scenario(
        levels=[{"id": "street", "walkable": street}],
        exits=[{"id": "end", "area": "POLYGON ((0 0, 60 0, 60 1, 0 1, 0 0))"}],
        groups=[{"id": "crowd", "area": "POLYGON ((0 2, 60 2, 60 2500, 0 2500, 0 2))", "count": 110_000}],
    )
    run_throng("reference", scenario, "--ticks", 1, "--threads", 2, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(url + "#x=30&y=100&distance=100&tilt=0")
        expect(page.locator("#legend")).to_contain_text("m/s")
        expect(page.locator("#legend")).not_to_contain_text("/m²")
        page.goto(url + "#x=30&y=100&distance=100&tilt=69")
        expect(page.locator("#legend")).to_contain_text("/m²")
        page.add_style_tag(content=".caption { display: none }")
        panel = page.locator(".panel")
        has_crowd = (find_pixels(panel, SLOW_AGENT_COLOR) | find_pixels(panel, (0x7F, 0xD0, 0xA0))).any(
            axis=1
        )
        # These rows are from 350 m to 2 km away.
        assert has_crowd[: len(has_crowd) // 8].mean() > 0.9


def test_closures_are_marked_while_they_last(page, rooms, tmp_path):
    events = ("--close", "near@2", "--open", "near@6", "--close", "<b>door</b>@4", "--close", "stairs@4")
    run_throng("reference", rooms, *events, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(url)
        expect(page.locator(".labels span")).to_have_text(["near", "far", "stairs", "<b>door</b>"])
        expect(page.locator("#key span")).to_contain_text(["exit", "door", "stairs", "closed"])
        for tick, closed_ids in {
            19: [],
            20: ["near"],
            59: ["near", "<b>door</b>", "stairs"],
            60: ["<b>door</b>", "stairs"],
        }.items():
            page.locator("#slider").fill(str(tick))
            expect(page.locator("#clock")).to_contain_text(f"(tick {tick})")
            expect(page.locator(".labels .closed")).to_have_text(
                [f"✕ {name} (closed)" for name in closed_ids]
            )


def test_full_exit_is_marked_in_the_viewer_and_the_pages(page, rooms, tmp_path):
    (tmp_path / "rooms.yaml").write_text(rooms.read_text().replace("{id: near,", "{id: near, capacity: 20,"))
    run_throng("reference", tmp_path / "rooms.yaml", "--threads", 1, "--output", tmp_path / "run")
    full_time = json.loads(run_throng("report", tmp_path / "run", "--json"))["exits"]["near"]["full_time"]
    assert f"near full from {full_time:g} s" in run_throng("report", tmp_path / "run")
    assert "Full at (s)" in run_throng("compare", tmp_path / "run", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(url + f"#tick={round(10 * full_time)}")
        expect(page.locator(".labels .closed")).to_have_text(["✕ near (full)"])
        page.locator("#slider").fill(str(round(10 * full_time) - 1))
        expect(page.locator(".labels .closed")).to_have_count(0)


def test_trapped_agents_remain_past_the_end_of_their_run(page, rooms, baseline, tmp_path):
    run_throng("reference", rooms, "--close", "<b>door</b>@1", "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(baseline, tmp_path / "run") as url:
        page.goto(url + "#tick=99999")
        expect(page.locator(".state")).to_contain_text(["evacuated: ", "trapped: "])
        expect(page.locator(".frame")).to_contain_text(
            [": 0 agents, 163 evacuated", ": 160 agents (160 trapped), 3 evacuated"]
        )
        assert not find_pixels(page.locator(".panel").first, TRAPPED_COLOR).any()
        assert find_pixels(page.locator(".panel").last, TRAPPED_COLOR).sum() > 160


def test_run_that_was_cut_off_says_so_past_its_end(page, baseline, cut_off):
    with serve_runs(baseline, cut_off) as url:
        page.goto(url + "#tick=200")
        expect(page.locator(".state").last).to_have_text(re.compile("^cut off by its tick limit at 8 s; "))
        expect(page.locator(".frame")).to_contain_text(["tick 200:", "this is the state at 8 s"])
        expect(page.locator(".panel.cut-off")).to_have_count(1)


def test_live_run_is_followed_through_a_kill_and_a_resume(page, rooms, tmp_path):
    directory = tmp_path / "run"
    with contextlib.ExitStack() as stack:
        run, run_url = stack.enter_context(
            start_run(rooms, "--rate", 1, "--threads", 1, "--output", directory)
        )
        page.goto(stack.enter_context(serve_runs(directory, run_url)))
        expect(page.locator(".state")).to_contain_text(["live: ", "live: "])
        wait_until(lambda: call_throng("report", directory, "--text").returncode == 0)
        assert "; live: " in run_throng("report", directory, "--text")
        children = list_children(run.pid)
        run.send_signal(signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, children)))
        expect(page.locator(".state")).to_contain_text(["stopped: cut off", "unreachable: "])
        assert "; stopped: " in run_throng("report", directory, "--text")
        tick = int(page.locator("#slider").get_attribute("max")) + 5

        _, resumed_url = stack.enter_context(start_run("--resume", directory, "--rate", 2))
        assert resumed_url == run_url
        expect(page.locator(".state")).to_contain_text(["live: ", "live: "])
        page.wait_for_function(f"document.getElementById('slider').max >= {tick}")
        page.locator("#slider").fill(str(tick))
        expect(page.locator(".frame")).to_contain_text([f"tick {tick}:"] * 2)


def test_thinned_ticks_are_recomputed(page, rooms, baseline, tmp_path):
    run_throng("run", rooms, "--retain-ticks", 20, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(baseline, tmp_path / "run") as url:
        assert page.request.get(url + "runs/b").json()["thinned_tick_count"] > 120
        page.goto(url + "#tick=120")
        expect(page.locator(".frame")).to_contain_text(["tick 120:"] * 2)
        page.locator("#play").click()
        expect(page.locator(".frame").last).to_contain_text(re.compile(r"tick [2-9]\d\d:"))


def test_page_reloads_when_its_server_has_other_runs(page, baseline, stairs_closed, tmp_path):
    run = shutil.copytree(baseline, tmp_path / "run")
    with serve_runs(run) as url:
        page.goto(url)
        expect(page.locator(".state")).to_contain_text("evacuated: ")
        shutil.rmtree(run)
        shutil.copytree(stairs_closed, tmp_path / "new").rename(run)
        expect(page.locator(".caption")).to_contain_text("closed: stairs@1")
    with serve_runs(baseline, stairs_closed, "--port", url.strip("/").rpartition(":")[2]):
        expect(page.locator(".state")).to_contain_text(["evacuated: ", "trapped: "])


def test_going_to_another_floor_selects_it(page, baseline):
    with serve_runs(baseline) as url:
        page.goto(url + "#floor=5000")
        expect(page.locator(".labels span")).to_have_text(["stairs"])
        page.locator("#location").select_option(label="stairs (connector)")
        expect(page).to_have_url(re.compile("&x=14&y=1.5&z=2.5&.*floor=5000"))
        page.locator("#location").select_option(label="far (exit)")
        expect(page.locator("#floor")).to_have_value("0")
        expect(page.locator(".labels span")).to_contain_text(["far"])


def test_address_restores_a_rotated_view(page, baseline):
    with serve_runs(baseline) as url:
        page.goto(url + "#x=10.25&y=4.75")
        expect(page.locator(".labels span")).to_have_count(4)
        page.mouse.move(450, 250)
        page.mouse.down(button="right")
        page.mouse.move(520, 230)
        page.mouse.up(button="right")
        expect(page).to_have_url(re.compile(r"x=10.25&y=4.75.*bearing=-?[1-9]"))
        expected_box = page.locator(".labels span").first.bounding_box()
        page.reload()
        label = page.locator(".labels span").first
        wait_until(lambda: label.bounding_box() == pytest.approx(expected_box, abs=0.5), timeout=60)


def test_floor_counts_its_own_agents_and_the_whole_of_its_stairs(page, baseline, tmp_path):
    run_throng("export", baseline, "--format", "csv", "--output", tmp_path / "agents.csv")
    rows = csv.DictReader((tmp_path / "agents.csv").read_text().splitlines())
    tick = next(row["tick"] for row in rows if 0 < float(row["z"]) < 2)
    agents = csv.DictReader(run_throng("read", baseline, "--tick", tick).splitlines())
    elevations = [float(agent["z"]) for agent in agents]
    with serve_runs(baseline) as url:
        page.goto(url + f"#tick={tick}&floor=5000")
        expect(page.locator(".frame")).to_contain_text(
            re.compile(f"\n{sum(z > 0 for z in elevations)} on this floor")
        )
        page.locator("#floor").select_option("0")
        expect(page.locator(".frame")).to_contain_text(
            re.compile(f"\n{sum(z < 5 for z in elevations)} on this floor")
        )


def test_caption_counts_all_closures_and_lists_the_latest_first(page, write_scenario, tmp_path):
    scenario = write_scenario(
        levels=[{"id": "hall", "walkable": "POLYGON ((0 0, 40 0, 40 20, 0 20, 0 0))"}],
        exits=[
            {
                "id": f"an-exit-with-a-long-name-{x}",
                "area": f"POLYGON (({x} 0, {x + 1} 0, {x + 1} 1, {x} 1, {x} 0))",
            }
            for x in range(0, 16, 2)
        ],
        groups=[{"id": "guest", "positions": [[30, 15]]}],
    )
    events = [f"--close=an-exit-with-a-long-name-{x}@{x // 12}" for x in range(0, 14, 2)]
    run_throng("reference", scenario, *events, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(url + "#tick=20&regions=1")
        expect(page.locator(".frame")).to_contain_text(re.compile("closed now: [-a-z]+12, .* and 2 more"))
        expect(page.locator(".frame")).to_contain_text(re.compile("1 region on 1 node\\b"))
        page.locator("#location").select_option(label="an-exit-with-a-long-name-14 (exit)")
        expect(page.locator("#floor")).to_have_value("0")
        expect(page.locator(".labels span").first).to_have_text("an-exit-with-a-long-name-14")


def test_playback_waits_for_a_live_run_beside_a_finished_one(page, baseline, stairs_closed):
    state = {"state": "live", "end_reason": None, "committed_tick_count": 31, "description": "live"}
    page.route("**/runs/b/state", lambda route: route.fulfill(response=route.fetch(), json=state))
    with serve_runs(baseline, stairs_closed) as url:
        page.goto(url)
        expect(page.locator("#clock")).to_contain_text("(tick 0)")
        page.locator("#speed").select_option("100")
        page.locator("#play").click()
        page.wait_for_timeout(1000)
        expect(page.locator(".frame")).to_contain_text(["tick 30:"] * 2)
        page.unroute_all(behavior="ignoreErrors")


def test_pasted_address_changes_the_view(page, baseline):
    with serve_runs(baseline) as url:
        for tick in (5, 40):
            page.goto(url + f"#tick={tick}")
            expect(page.locator("#clock")).to_contain_text(f"(tick {tick})")


def test_error_is_not_clipped(page, rooms, tmp_path):
    run_throng("reference", rooms, "--digests-only", "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(url)
        message = page.locator("#message")
        expect(message).not_to_be_empty()
        assert message.evaluate("element => element.scrollWidth <= element.clientWidth")


def test_density_is_per_walkable_area(page, write_scenario, tmp_path):
    # The corridor covers half of each of its cells, so nine persons in one are 4.5 per square metre.
    positions = [
        [2 * cell + x, y] for cell in range(25) for x in (0.4, 1, 1.6) for y in (1.2, 1.5, 1.8, 2.2, 2.5, 2.8)
    ]
    area = "POLYGON ((0 1, 60 1, 60 3, 0 3))"
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": area}],
        exits=[{"id": "end", "area": "POLYGON ((59 1, 60 1, 60 3, 59 3))"}],
        profiles=[{"id": "child", "radius": 0.12}],
        groups=[{"id": "queue", "positions": positions, "profile": "child"}],
        sources=[{"id": "late", "area": area, "count": 100_000, "start": 100, "end": 80_000}],
    )
    run_throng("reference", scenario, "--ticks", 1, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(f"{url}#tick=0&x=30&y=2&distance=320&tilt=0")
        wait_until(lambda: find_pixels(page.locator(".panel").first, CONGESTED_COLOR).sum() > 300, timeout=60)
