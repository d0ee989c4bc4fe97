"""The pages start with the answer, and name locations by the scenario's objects."""

import json
import re

from geometry import make_box
from throng_cli import run_throng


def compute_run(scenario, output_directory, *options):
    run_throng("reference", scenario, "--threads", 1, "--output", output_directory, *options)
    return output_directory


def find_answer(html):
    return re.search(r'</h1>\s*<p class="answer">(.*?)</p>', html)[1]


def test_report_starts_with_the_outcome_and_names_where_agents_are_trapped(baseline, stairs_closed, cut_off):
    time = json.loads(run_throng("report", baseline, "--json"))["evacuation_time"]
    assert find_answer(run_throng("report", baseline)).startswith(f"All 163 agents have left after {time} s")
    assert re.fullmatch(
        r"\d+ of 163 agents have not left by 8 s\.", find_answer(run_throng("report", cut_off))
    )
    html = run_throng("report", stairs_closed)
    assert find_answer(html) == "3 of 163 agents do not get out."
    assert "at the end: 3, with the largest cluster near the connector stairs, on the level gallery." in html


def test_comparison_names_the_exits_first_and_omits_unchanged_floors(rooms, baseline, tmp_path):
    variant = compute_run(rooms, tmp_path / "run", "--close", "near")
    count = json.loads(run_throng("report", baseline, "--json"))["exits"]["near"]["count"]
    html = run_throng("compare", baseline, variant)
    assert find_answer(html).endswith("later than A.")
    assert f"from A to B: far {163 - count} → 163; near {count} → 0." in html
    assert re.findall("<h2>(.*?)</h2>", html)[0] == "Exits, A → B"
    assert re.findall(r"<h3>(\w+) \(elevation", html) == ["ground"]


def test_longer_queue_without_a_higher_peak_has_no_time_before_the_runs_differ(write_scenario, tmp_path):
    # The group is densest at the start, and leaves its cell 10 s later in B.
    positions = [[2.2 + 0.4 * column, 0.3 + 0.45 * row] for column in range(5) for row in range(3)]
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": make_box(0, 0, 40, 1.5)}],
        exits=[{"id": "end", "area": make_box(39, 0, 40, 1.5)}],
        zones=[{"id": "lobby", "area": make_box(0, 0, 10, 1.5)}],
        groups=[{"id": "waiting", "positions": positions, "start_delay": 5}],
    )
    runs = (
        compute_run(scenario, tmp_path / "a"),
        compute_run(scenario, tmp_path / "b", "--close=end@2", "--open=end@15"),
    )
    location = json.loads(run_throng("compare", *runs, "--json"))["worsened_locations"][0]
    assert (location["location"], location["peak_time"]) == ("in the zone lobby", None)
    assert "crowding in the zone lobby, where it lasts longer" in run_throng("compare", *runs, "--text")


def test_map_has_axes_and_keeps_long_labels_whole_and_off_the_crowd(page, write_scenario, tmp_path):
    names = [f"the-exit-at-the-end-of-the-long-corridor-beside-the-former-ticket-office-{x}" for x in (1, 2)]
    positions = [[1040.2 + 0.45 * column, 12.2 + 0.45 * row] for column in range(44) for row in range(13)]
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": make_box(1000, 0, 1100, 40)}],
        exits=[
            {"id": names[0], "area": make_box(1000, 0, 1002, 2)},
            {"id": names[1], "area": make_box(1098, 0, 1100, 2)},
            {"id": "middle", "area": make_box(1049, 10, 1051, 11)},
        ],
        groups=[{"id": "waiting", "positions": positions, "start_delay": 60}],
    )
    run_throng(
        "report", compute_run(scenario, tmp_path / "run", "--ticks", 10), "--output", tmp_path / "page.html"
    )
    page.goto((tmp_path / "page.html").as_uri())
    figure = page.locator(".maps figure").first
    assert figure.locator(".key").all_inner_texts() == [f"a: {names[0]}", f"b: {names[1]}"]
    crowd = figure.locator('path[stroke="#9c1116"]').evaluate("path => path.getBoundingClientRect()")
    assert figure.get_by_text("middle").bounding_box()["y"] > crowd["y"] + crowd["height"]
    tick = figure.locator(".axis text", has_text="1040").bounding_box()
    assert abs(tick["x"] + tick["width"] / 2 - crowd["x"]) < 10


def test_page_lists_only_the_first_of_many_groups(write_scenario, tmp_path):
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": make_box(0, 0, 70, 2)}],
        exits=[{"id": "end", "area": make_box(69, 0, 70, 2)}],
        groups=[{"id": f"group-{index}", "positions": [[1 + index, 1]]} for index in range(60)],
    )
    html = run_throng("report", compute_run(scenario, tmp_path / "run", "--ticks", 1))
    assert html.count("<td>group-") == 50
    assert "the first 50 of 60 rows" in html
