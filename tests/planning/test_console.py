"""The console in a browser."""

import json
import os
import re
import shutil
from pathlib import Path

import pytest
from console_client import ConsoleClient
from playwright.sync_api import expect
from throng_cli import is_running, list_children, run_throng, serve_runs, start_cluster, wait_until

MARKUP = "<img src=x onerror=document.title='injected'>"
expect.set_options(timeout=60_000)


@pytest.fixture
def plan(rooms, tmp_path):
    """A directory whose scenario has a base in another directory, which has a geometry file."""
    directory = tmp_path / "plan"
    (directory / "site").mkdir(parents=True)
    area = "POLYGON ((14 9, 18 9, 18 10, 14 10, 14 9))"
    (directory / "site/near.wkt").write_text(area)
    (directory / "site/base.yaml").write_text(rooms.read_text().replace(f'"{area}"', "{file: near.wkt}"))
    (directory / "evening.yaml").write_text("base: site/base.yaml\nseed: 7\n")
    return directory


@pytest.fixture
def endless_scenario(write_scenario):
    """Ten million ticks with few agents."""
    area = "POLYGON ((0 0, 6 0, 6 6, 0 6, 0 0))"
    return write_scenario(
        duration=1_000_000,
        levels=[{"id": "hall", "walkable": area}],
        exits=[{"id": "door", "area": "POLYGON ((0 0, 3 0, 3 1, 0 1, 0 0))"}],
        sources=[{"id": "visitors", "area": area, "count": 500, "start": 0, "end": 1_000_000}],
    )


def find_row(page, name):
    return page.locator("#runs tbody tr").filter(has=page.get_by_role("link", name=name, exact=True))


def submit_files(page, input_id, files, name=""):
    page.get_by_role("button", name="New run").click()
    page.locator(input_id).set_input_files(files)
    expect(page.locator("#scenario option")).not_to_have_count(0)
    page.locator("#name").fill(name)
    page.get_by_role("button", name="Start the run").click()


def click_map(page, x, y):
    page.goto(f"{page.url.partition('#')[0]}#tick=50&x={x}&y={y}&z=0&distance=15&tilt=0&floor=0")
    expect(page.locator("#clock")).to_contain_text("(tick 50)")
    page.locator(".panel").first.click()


def open_report(page, link_name):
    with page.expect_popup() as popup:
        page.get_by_role("link", name=link_name, exact=True).first.click()
    popup.value.wait_for_load_state()
    return popup.value


def do_main_job(page, plan, tmp_path):
    """From the console's page: submits, makes a variant on the map, watches both, and compares them."""
    submit_files(page, "#directory", plan, "evening")
    expect(find_row(page, "evening").locator(".state")).to_have_text("finished: evacuated")
    expect(find_row(page, "evening")).to_contain_text("163 of 163 agents evacuated")
    page.get_by_role("link", name="evening").click()
    expect(page.locator("#clock")).to_contain_text("(tick 0)")
    click_map(page, 16, 9.5)
    expect(page.get_by_label("Time in seconds")).to_have_value("5")
    page.get_by_role("button", name="Run the variant").click()
    expect(page.locator(".state")).to_contain_text(["evacuated: "] * 2)
    expect(page.locator(".panel").last.locator(".labels .closed")).to_have_text(["✕ near (closed)"])
    expect(open_report(page, "Comparison").locator("body")).to_contain_text("near@5")

    variant, baseline = ConsoleClient(page.url).list_runs().values()
    assert variant["name"] == "evening, near closed at 5 s"
    for name, run, options in [("baseline", baseline, []), ("variant", variant, ["--close", "near@5"])]:
        run_throng("reference", plan / "evening.yaml", *options, "--threads", 1, "--output", tmp_path / name)
        assert run_throng("digest", run["location"]) == run_throng("digest", tmp_path / name)

    page.get_by_role("link", name="All runs").click()
    for run in (variant, baseline):
        find_row(page, run["name"]).get_by_role("checkbox").check()
    for name in ("Watch both", "Compare"):
        link = page.get_by_role("link", name=name, exact=True)
        expect(link).to_have_attribute("href", re.compile(f"{baseline['id']}.*{variant['id']}"))


def test_main_job_from_the_url_of_a_local_cluster(page, plan, tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--threads", 1) as cluster:
        page.goto(cluster.url)
        expect(page.locator("#store")).to_contain_text(cluster.url)
        expect(page.locator("#health")).to_contain_text("3 machines: all live")
        do_main_job(page, plan, tmp_path)

        cluster.kill_processes(cluster.list_processes("node")[:1])
        expect(page.locator("#health")).to_contain_text("1 unreachable, 2 live")
        page.locator("#health").click()
        expect(page.locator("#machines tbody .state")).to_have_text(["unreachable", "live", "live"])
        consoles = [
            pid for process in cluster.list_processes("coordinator") for pid in list_children(process["pid"])
        ]
        assert len(consoles) == 1
    wait_until(lambda: not is_running(consoles[0]))
    expect(page.locator("#outage")).to_contain_text("has stopped")


def test_main_job_in_a_directory(page, plan, tmp_path):
    (tmp_path / "runs").mkdir()
    with serve_runs(tmp_path / "runs") as url:
        page.goto(url)
        expect(page.locator("#page")).to_have_text("There is no run yet.")
        do_main_job(page, plan, tmp_path)


def test_variant_with_two_changes_of_a_run_that_the_command_line_names(page, rooms, baseline, tmp_path):
    run = shutil.copytree(baseline, tmp_path / "runs/baseline")
    with serve_runs(run) as url:
        page.goto(url)
        page.locator("#location").select_option(label="<b>door</b> (door)")
        page.get_by_label("Time in seconds").fill("2.5")
        page.get_by_role("button", name="Add another change").click()
        expect(page.locator(".variant-events")).to_contain_text("Close <b>door</b> at 2.5 s")
        page.get_by_label("Change").select_option("open")
        page.get_by_label("Time in seconds").fill("20")
        page.get_by_label("Name of the variant").fill("../late")
        page.get_by_role("button", name="Run the variant").click()
        expect(page.locator(".state")).to_contain_text(["evacuated: "] * 2)
        shutil.rmtree(run)
        page.reload()
        expect(page.locator(".missing-run")).to_contain_text("no run.json")
        expect(page.locator(".state")).to_contain_text(["evacuated: "])
    events = ["--close", "<b>door</b>@2.5", "--open", "<b>door</b>@20"]
    run_throng("reference", rooms, *events, "--threads", 1, "--output", tmp_path / "expected")
    assert run_throng("digest", tmp_path / "runs/late") == run_throng("digest", tmp_path / "expected")


def test_cluster_run_is_queued_followed_cancelled_and_deleted(page, endless_scenario, tmp_path):
    page.on("dialog", lambda dialog: dialog.accept())
    with (
        start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster,
        serve_runs(cluster.url) as url,
    ):
        cluster.submit_run(endless_scenario, "--name", MARKUP, "--owner", MARKUP, "--rate", 10)
        cluster.submit_run(endless_scenario, "--name", "large", "--min-nodes", 9)
        page.goto(url)
        expect(find_row(page, "large").locator(".state")).to_have_text("queued")
        expect(find_row(page, "large").locator(".note")).not_to_be_empty()
        row = find_row(page, MARKUP)
        expect(row.locator(".owner")).to_have_text(MARKUP)
        expect(row.locator(".progress")).to_contain_text("of 500 agents evacuated")
        page.get_by_label("Only mine").check()
        expect(row).to_have_count(0)
        find_row(page, "large").get_by_role("button", name="Cancel").click()
        expect(find_row(page, "large").locator(".state")).to_have_text("cancelled")
        page.get_by_label("Only mine").uncheck()
        row.get_by_role("button", name="Delete").click()
        expect(row).to_have_count(0)
        assert [run["name"] for run in cluster.get_status()["runs"]] == ["large"]
        assert page.title() != "injected"


def test_directory_run_outlives_the_console_and_is_stopped_resumed_and_deleted(
    page, endless_scenario, tmp_path
):
    page.on("dialog", lambda dialog: dialog.accept())
    (tmp_path / "runs").mkdir()
    row = find_row(page, "scenario")
    try:
        with serve_runs(tmp_path / "runs") as url:
            page.goto(url)
            submit_files(page, "#files", endless_scenario)
            expect(row.locator(".progress")).to_contain_text("simulated")
        with serve_runs(tmp_path / "runs") as url:
            page.goto(url)
            for button, state in [("Cancel", "stopped"), ("Resume", "running")]:
                row.get_by_role("button", name=button).click()
                expect(row.locator(".state")).to_have_text(state)
            row.get_by_role("button", name="Delete").click()
            expect(row).to_have_count(0)
            assert [job["error"] for job in ConsoleClient(url).call_route("GET", "jobs")] == [""]
        assert list((tmp_path / "runs").iterdir()) == []
    finally:
        # A run whose directory is removed stops.
        shutil.rmtree(tmp_path / "runs", ignore_errors=True)


def test_invalid_scenario_is_explained_and_leaves_nothing(page, plan, tmp_path):
    (tmp_path / "runs").mkdir()
    (plan / "wrong.json").write_text(json.dumps({MARKUP: 1}))
    with serve_runs(tmp_path / "runs") as url:
        page.goto(url)
        for name, message in [
            (
                "evening.yaml",
                re.compile("evening.yaml:1: cannot read site/base.yaml.*\nChoose the directory"),
            ),
            ("wrong.json", MARKUP),
        ]:
            submit_files(page, "#files", plan / name)
            expect(page.locator("#submission-message")).to_contain_text(message)
            page.get_by_role("button", name="Close").click()
    assert list((tmp_path / "runs").iterdir()) == []


def test_runs_are_paged_and_only_the_shown_ones_are_read(page, cut_off, tmp_path):
    for index in range(60):
        directory = tmp_path / f"runs/run-{index}"
        shutil.copytree(
            cut_off, directory, copy_function=os.link, ignore=shutil.ignore_patterns("catalog.bin")
        )
        shutil.copyfile(cut_off / "catalog.bin", directory / "catalog.bin")
        os.utime(directory / "catalog.bin", (index + 1, index + 1))
    (tmp_path / "runs/run-58/catalog.bin").write_text("damaged")
    read_urls = set()
    page.on("request", lambda request: "/console/runs/" in request.url and read_urls.add(request.url))
    with serve_runs(tmp_path / "runs") as url:
        page.goto(url)
        expect(page.locator("#page")).to_have_text("1 to 25 of 60")
        expect(page.locator("#runs .state", has_text="finished: cut off")).to_have_count(24)
        expect(find_row(page, "run-58")).to_contain_text("is damaged")
        assert len(read_urls) == 25
        page.get_by_role("button", name="Older").click()
        expect(page.locator("#runs .name").first).to_have_text("run-34")
        page.get_by_label("Filter the runs").fill("RUN-17")
        expect(page.locator("#runs .name")).to_have_text(["run-17"])
        expect(open_report(page, "Report").locator("body")).to_contain_text("cut off by its tick limit")


def test_dropped_directory_is_sent_without_its_runs(page, plan, baseline, tmp_path):
    shutil.copytree(baseline, plan / "output/baseline")
    (plan / ".hidden").touch()
    with serve_runs(plan / "output") as url:
        page.goto(url)
        expect(page.locator("#new-run")).to_be_enabled()
        session = page.context.new_cdp_session(page)
        data = {"items": [], "files": [str(plan)], "dragOperationsMask": 1}
        for event in ("dragEnter", "dragOver", "drop"):
            session.send("Input.dispatchDragEvent", {"type": event, "x": 300, "y": 300, "data": data})
        expect(page.locator("#upload")).to_contain_text("3 files")
        expect(page.locator("#scenario option")).to_have_text(["plan/evening.yaml", "plan/site/base.yaml"])


def test_page_of_another_origin_cannot_delete_or_start_a_run(page, baseline, tmp_path):
    shutil.copytree(baseline, tmp_path / "runs/baseline")
    (tmp_path / "other.html").write_text("<form method=post enctype=text/plain><button>Send</button></form>")
    with serve_runs(tmp_path / "runs") as url:
        (run_id,) = runs = ConsoleClient(url).list_runs()
        page.goto((tmp_path / "other.html").as_uri())
        delete_run = "url => fetch(url, {method: 'DELETE'}).then(() => 'sent', () => 'refused')"
        assert page.evaluate(delete_run, f"{url}console/runs/{run_id}") == "refused"
        page.locator("form").evaluate(
            "(form, url) => form.action = url", f"{url}console/runs/{run_id}/resume"
        )
        page.get_by_role("button").click()
        expect(page.locator("body")).to_contain_text("cross-origin requests are refused")
        assert ConsoleClient(url).list_runs() == runs


def test_variant_closes_a_shuttle_and_a_lift(page, tmp_path):
    scenario = Path(__file__).parents[2] / "examples/shuttle.yaml"
    options = ["--ticks", 1200, "--threads", 1, "--output"]
    run_throng("reference", scenario, *options, tmp_path / "baseline")
    with serve_runs(tmp_path / "baseline") as url:
        page.goto(url)
        page.locator("#location").select_option(label="line-2 (shuttle)")
        page.get_by_label("Time in seconds").fill("30")
        page.get_by_role("button", name="Add another change").click()
        page.locator("#location").select_option(label="lift (lift)")
        page.get_by_label("Time in seconds").fill("60")
        page.get_by_role("button", name="Run the variant").click()
        expect(page.locator(".state")).to_contain_text(["ticks: "] * 2)
    run_throng(
        "reference", scenario, "--close", "line-2@30", "--close", "lift@60", *options, tmp_path / "expected"
    )
    digests = run_throng("digest", tmp_path / "baseline, line-2 closed at 30 s, lift closed at 60 s")
    assert (
        digests == run_throng("digest", tmp_path / "expected") != run_throng("digest", tmp_path / "baseline")
    )
