"""Trains, buses and lifts in the viewer."""

import csv
import re
from pathlib import Path

from browser import find_pixels, open_view, show_tick
from geometry import make_box
from playwright.sync_api import expect
from throng_cli import run_throng, serve_runs

SERVICE_COLOR = (0x00, 0xF0, 0xC8)


def test_train_shows_its_load_at_the_platform_and_the_next_arrival(page, write_scenario, tmp_path):
    timetable = {"start": 10, "headway": 30, "dwell": 20}
    scenario = write_scenario(
        levels=[{"id": "platform", "walkable": make_box(0, 0, 20, 8)}],
        exits=[{"id": "line", "area": make_box(8, 7.5, 12, 8), "capacity": 20, "timetable": timetable}],
        groups=[{"id": "rail", "count": 70, "area": make_box(4, 0, 16, 7), "fallback": False}],
    )
    events = ("--close", "line@62", "--open", "line@95", "--close", "line@125")
    run_throng("reference", scenario, *events, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        open_view(page, url, 0, 10, 12, 40, "&shape=exit:line")
        for tick, label in [
            (99, "next train in 1 s"),
            (290, "20 of 20 boarded, leaves in 1 s"),
            (300, "next train in 10 s"),
            (400, "0 of 20 boarded, leaves in 20 s"),
            (610, "next train in 39 s"),
            (1240, "no further train"),
        ]:
            show_tick(page, tick)
            expect(page.locator(".labels .service")).to_have_text(f"line: {label}")
        (summary,) = page.request.get(url + "runs/a/summaries?first=351&count=1").json()
        show_tick(page, 355)
        expect(page.locator("#facts > *").last).to_have_text(
            f"{summary['service_counts'][0]['waiting_count']} waiting for line"
        )
        page.keyboard.press("Escape")
        page.locator("#names").uncheck()
        for tick, is_at_platform in {299: True, 300: False}.items():
            show_tick(page, tick)
            assert find_pixels(page.locator(".panel"), SERVICE_COLOR).any() == is_at_platform


def test_bus_and_cabin_show_their_load_and_a_passenger_is_followed(page, tmp_path):
    scenario = Path(__file__).parents[2] / "examples/shuttle.yaml"
    run_throng("reference", scenario, "--ticks", 1200, "--threads", 1, "--output", tmp_path / "run")
    rows = list(
        csv.DictReader(run_throng("read", tmp_path / "run", "--tick", 1200, "--persons").splitlines())
    )
    bus = next(row for row in rows if row["kind"] == "bus")
    passengers = [row for row in rows if row["carrier"] == bus["id"] and row["kind"] == "passenger"]
    with serve_runs(tmp_path / "run") as url:
        open_view(page, url, 1200, bus["x"], bus["y"], 160)
        expect(page.locator(".labels .service", has_text=re.compile(r"^lift: \d of 2$"))).to_have_count(1)
        expect(
            page.locator(".labels .service", has_text=f"line-2: {len(passengers)} of 40")
        ).not_to_have_count(0)
        page.locator(".panel").click()
        expect(page.locator("#subject")).to_have_text("Bus 1 of line-2")
        expect(page.locator("#facts")).to_contain_text(f"bus with {len(passengers)} persons")
        expect(page.locator("#actions")).to_contain_text("Variant")
        page.locator("#agent").fill(passengers[0]["id"])
        page.keyboard.press("Enter")
        expect(page.locator("#facts")).to_contain_text("riding with line-2")
