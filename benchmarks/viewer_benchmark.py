#!/usr/bin/env python3
"""Times a planner's actions in the viewer of a stored run, in Chromium, and prints JSON.

Each action has the seconds until its result is on the page, and the longest task that blocked the page
meanwhile. Chromium renders in software, so a machine with a GPU is faster.
"""

import argparse
import json
import re
import shutil
import statistics
import time
from collections.abc import Callable
from functools import partial

from playwright.sync_api import Page, sync_playwright
from throng_cli import Json, serve_runs

BROWSER_OPTIONS = [
    "--use-angle=swiftshader",
    "--enable-unsafe-swiftshader",
    "--disable-background-networking",
]
TASK_OBSERVER = """
window.taskDurations = [];
new PerformanceObserver((list) => taskDurations.push(...list.getEntries().map(({ duration }) => duration)))
  .observe({ type: "longtask" });
"""
#: Of the run's last tick.
SEEK_FRACTIONS = (0.5, 1, 0.25, 0.75)


def wait_for_text(page: Page, selector: str, pattern: str) -> None:
    page.locator(selector, has_text=re.compile(pattern)).wait_for(state="attached")


def time_actions(page: Page, actions: list[Callable[[], None]]) -> Json:
    seconds = []
    for action in actions:
        start_time = time.monotonic()
        action()
        seconds.append(time.monotonic() - start_time)
    return {
        "median_seconds": round(statistics.median(seconds), 2),
        "max_seconds": round(max(seconds), 2),
        "longest_task_seconds": page.evaluate("Math.max(0, ...taskDurations.splice(0)) / 1000"),
    }


def measure_viewer(page: Page, url: str, agent_id: int) -> Json:
    def open_page() -> None:
        page.goto(url)
        wait_for_text(page, "#clock", "tick 0")

    def seek_tick(tick: int) -> None:
        page.locator("#slider").fill(str(tick))
        wait_for_text(page, "#clock", re.escape(f"(tick {tick})"))

    def follow_agent() -> None:
        page.locator("#agent").fill(str(agent_id))
        page.keyboard.press("Enter")
        wait_for_text(page, "#facts", "group ")
        wait_for_text(page, "#legend", "m/s")

    def click_map() -> None:
        page.keyboard.press("Escape")
        page.locator(".panel").click()
        wait_for_text(page, "#facts", "group ")

    results = {"open": time_actions(page, [open_page])}
    interval = page.request.get(url + "runs/a/catalog").json()["density_grid"]["interval_ticks"]
    last_tick = page.request.get(url + "runs/a/state").json()["committed_tick_count"] - 1
    seeks: list[Callable[[], None]] = [
        partial(seek_tick, int(fraction * last_tick) // interval * interval) for fraction in SEEK_FRACTIONS
    ]
    results["seek"] = time_actions(page, seeks)
    results["find_agent"] = time_actions(page, [follow_agent])
    results["click_agent"] = time_actions(page, [click_map])
    results["seek_while_following"] = time_actions(page, seeks)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", help="a directory or URL")
    parser.add_argument("--agent", type=int, default=0, help="an agent that is present at 75%% of the run")
    arguments = parser.parse_args()
    with sync_playwright() as playwright, serve_runs(arguments.run) as url:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_OPTIONS)
        page = browser.new_page(viewport={"width": 1400, "height": 800})
        page.set_default_timeout(120_000)
        page.add_init_script(TASK_OBSERVER)
        print(json.dumps(measure_viewer(page, url, arguments.agent)))


if __name__ == "__main__":
    main()
