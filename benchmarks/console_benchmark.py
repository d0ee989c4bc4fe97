#!/usr/bin/env python3
"""Times the console in Chromium on a local cluster: the main job against its commands, and a long list."""

import argparse
import concurrent.futures
import contextlib
import json
import shutil
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from console_client import ConsoleClient
from playwright.sync_api import Page, expect, sync_playwright
from throng_cli import (
    LocalCluster,
    add_work_directory_argument,
    generate_city,
    open_work_directory,
    run_throng,
    serve_runs,
    start_cluster,
)

TIMEOUT_MS = 1_800_000
CLOSURE_SECONDS = 10
SQUARE = "POLYGON ((0 0, 6 0, 6 6, 0 6, 0 0))"


@contextlib.contextmanager
def print_time(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{time.monotonic() - start_time:8.2f} s  {label}", flush=True)


def write_plan(directory: Path, agent_count: int) -> Path:
    """The demo, or the first 30 s of the benchmark city."""
    directory.mkdir()
    if agent_count == 0:
        return Path(shutil.copy(Path(__file__).parents[1] / "examples/demo.yaml", directory / "plan.yaml"))
    generate_city(directory / "city", agent_count, seed=1)
    (directory / "plan.yaml").write_text("base: city/scenario.yaml\nduration: 30\n")
    return directory / "plan.yaml"


def time_console_job(page: Page, url: str, plan: Path) -> str:
    """Returns the ID of the exit that it has closed."""
    page.goto(url)
    with print_time("console: upload, compile and submit"):
        page.get_by_role("button", name="New run").click()
        page.locator("#directory").set_input_files(plan.parent)
        expect(page.locator("#scenario")).to_have_value("plan/plan.yaml")
        page.get_by_role("button", name="Start the run").click()
        expect(page.locator("#submission")).to_be_hidden()
    with print_time("console: until the list shows it finished"):
        expect(page.locator("#runs .state").first).to_contain_text("finished")
    with print_time("console: open the map"):
        page.locator("#runs .name").first.click()
        expect(page.locator("#clock")).to_contain_text("tick")
    with print_time("console: start the variant, until both are on the map"):
        label = page.locator("#location option").nth(1).inner_text()
        page.locator("#location").select_option(label=label)
        page.get_by_label("Time in seconds").fill(str(CLOSURE_SECONDS))
        page.get_by_role("button", name="Run the variant").click()
        expect(page.locator(".state")).to_have_count(2)
    with print_time("console: until the variant is finished"):
        expect(page.locator(".state").last).to_contain_text("agents")
        expect(page.locator(".state").last).not_to_contain_text("computed so far")
    with print_time("console: comparison"), page.expect_popup() as popup:
        page.get_by_role("link", name="Comparison").click()
    popup.value.close()
    return label.removesuffix(" (exit)")


def time_main_job(page: Page, cluster: LocalCluster, url: str, plan: Path) -> None:
    with print_time("CONSOLE"):
        exit_id = time_console_job(page, url, plan)
    page.goto("about:blank")
    console_variant = next(iter(ConsoleClient(url).list_runs().values()))["location"]
    with print_time("COMMANDS: submit, fork, compare"):
        baseline = cluster.submit_run(plan, "--wait")
        variant = run_throng(
            "fork", baseline, f"--close={exit_id}@{CLOSURE_SECONDS}", "--wait", timeout=None
        ).strip()
        run_throng("compare", baseline, variant, "--html", timeout=None)
    if run_throng("digest", console_variant) != run_throng("digest", variant):
        sys.exit("the digests of the two variants differ")


def time_run_list(
    page: Page, cluster: LocalCluster, url: str, scenario: Path, run_count: int, tick_count: int
) -> None:
    seconds = tick_count // 10
    source = {"id": "visitors", "area": SQUARE, "count": seconds // 2, "start": 0, "end": seconds}
    exit_area = "POLYGON ((0 0, 3 0, 3 1, 0 1, 0 0))"
    levels = [{"id": "hall", "walkable": SQUARE}]
    scenario.write_text(
        json.dumps(
            {
                "duration": seconds,
                "levels": levels,
                "exits": [{"id": "door", "area": exit_area}],
                "sources": [source],
            }
        )
    )
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(
            pool.map(
                lambda index: cluster.submit_run(scenario, "--ticks", 1, "--name", f"run-{index}", "--wait"),
                range(run_count - 1),
            )
        )
    cluster.submit_run(scenario, "--name", "long", "--wait")
    with print_time(f"list of {run_count} runs"):
        page.goto(url)
        expect(page.locator("#runs .name")).to_have_count(25)
    with print_time(f"outcomes of the first page, one of {tick_count} ticks"):
        expect(page.locator("#runs .state", has_text="finished: ")).to_have_count(25)
    with print_time("filter"):
        page.get_by_label("Filter the runs").fill("long")
        expect(page.locator("#runs .name")).to_have_text(["long"])
    with print_time("open the long run's map"):
        page.locator("#runs .name").click()
        expect(page.locator("#clock")).to_contain_text("tick")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["job", "list"])
    parser.add_argument(
        "--agents", type=int, default=0, help="job: of the benchmark city (default: the demo)"
    )
    parser.add_argument("--runs", type=int, default=1000, help="list: runs on the cluster")
    parser.add_argument("--ticks", type=int, default=100_000, help="list: ticks of the last run")
    add_work_directory_argument(parser)
    arguments = parser.parse_args()
    expect.set_options(timeout=TIMEOUT_MS)
    with (
        open_work_directory(arguments) as directory,
        start_cluster(directory / "cluster", "--nodes", 4, "--threads", 2) as cluster,
        serve_runs(cluster.url) as url,
        sync_playwright() as playwright,
    ):
        options = ["--use-angle=swiftshader", "--enable-unsafe-swiftshader"]
        page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=options).new_page()
        page.set_default_timeout(TIMEOUT_MS)
        if arguments.part == "job":
            time_main_job(page, cluster, url, write_plan(directory / "plan", arguments.agents))
        else:
            time_run_list(page, cluster, url, directory / "hall.json", arguments.runs, arguments.ticks)


if __name__ == "__main__":
    main()
