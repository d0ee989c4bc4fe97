import contextlib
import csv
import io
import json
import math
import os
import re
import subprocess
from pathlib import Path

import matplotlib.image
import numpy as np
import pytest
from throng_cli import make_command, run_throng


def test_report_lists_who_is_trapped_and_where(stairs_closed):
    report = json.loads(run_throng("report", stairs_closed, "--json"))
    assert report["evacuation_time"] is None
    assert report["trapped_count"] == report["groups"]["band"]["trapped_count"] == 3
    rows = csv.DictReader(run_throng("read", stairs_closed, "--tick", report["ticks"]).splitlines())
    assert report["trapped"] == [
        {"id": int(row["id"]), "group": "band", **{axis: float(row[axis]) for axis in "xyz"}} for row in rows
    ]


def test_density_accounts_for_the_walkable_part_of_a_cell(tmp_path):
    # 15 persons stand in a corridor 1.5 m wide, in the 2 m cell from x = 2: 5 per square metre.
    positions = [[2.2 + 0.4 * column, 0.3 + 0.45 * row] for column in range(5) for row in range(3)]
    scenario = {
        "duration": 9.5,
        "levels": [{"id": "ground", "walkable": "POLYGON ((0 0, 20 0, 20 1.5, 0 1.5, 0 0))"}],
        "exits": [{"id": "end", "level": "ground", "area": "POLYGON ((19 0, 20 0, 20 1.5, 19 1.5, 19 0))"}],
        "groups": [{"id": "waiting", "level": "ground", "positions": positions, "start_delay": 60}],
    }
    (tmp_path / "corridor.json").write_text(json.dumps(scenario))
    run_throng("reference", tmp_path / "corridor.json", "--output", tmp_path / "run")
    report = json.loads(run_throng("report", tmp_path / "run", "--json"))
    assert report["hot_spots"] == [
        {"x": 3, "y": 1, "z": 0, "near": None, "peak_density": 5, "peak_time": 0, "congested_time": 10}
    ]
    assert report["congested_person_seconds"] == 150


def test_comparison_locates_the_first_difference(baseline, stairs_closed):
    comparison = json.loads(run_throng("compare", baseline, stairs_closed, "--json"))
    assert comparison["first_different_tick"] == 11
    assert {"band"} == {agent["group"] for agent in comparison["first_difference"]["agents"]}
    assert comparison["first_difference"]["min"]["z"] == 5
    assert comparison["trapped_count"] == {"a": 0, "b": 3, "difference": 3}
    assert "run,,trapped_count,0,3,3" in run_throng("compare", baseline, stairs_closed, "--csv").splitlines()


def run_in_terminal(*arguments):
    primary, secondary = os.openpty()
    subprocess.run(make_command(*arguments), stdout=secondary, check=True)
    os.close(secondary)
    output = b""
    # The read after the last byte fails with EIO.
    with contextlib.suppress(OSError):
        while chunk := os.read(primary, 1 << 16):
            output += chunk
    os.close(primary)
    return output.decode()


def test_output_is_a_page_except_in_a_terminal(baseline, stairs_closed):
    for arguments in (("report", stairs_closed), ("compare", baseline, stairs_closed)):
        assert run_throng(*arguments).startswith("<!DOCTYPE html>")
        text = run_in_terminal(*arguments)
        assert text.splitlines() == run_throng(*arguments, "--text").splitlines()
        assert re.search(r"Agents trapped +(0 +3 +\+)?3\s", text)
    first_row = r"Group +100% \(s\) +Not evacuated\s+band +[0-9.]+ → \u2013 +0 → 3 "
    assert re.search(first_row, text), "the largest change comes first"


def test_large_level_has_detail_maps_around_its_densest_locations(tmp_path):
    crowds = {101: 4, 1501: 2}
    positions = [[x - 0.6 + 0.4 * index, 5] for x, count in crowds.items() for index in range(count)]
    scenario = {
        "duration": 2,
        "levels": [{"id": "street", "walkable": "POLYGON ((0 0, 2000 0, 2000 10, 0 10, 0 0))"}],
        "exits": [{"id": "end", "area": "POLYGON ((0 0, 1 0, 1 10, 0 10, 0 0))"}],
        "groups": [{"id": "waiting", "positions": positions, "start_delay": 60}],
    }
    (tmp_path / "street.json").write_text(json.dumps(scenario))
    run_throng("reference", tmp_path / "street.json", "--output", tmp_path / "run")
    assert re.findall("<h4>Around (.*?)</h4>", run_throng("report", tmp_path / "run")) == [
        "(101, 5)",
        "(1501, 5)",
    ]


def test_scenario_text_stays_text(rooms, baseline, stairs_closed, tmp_path):
    run_throng("compare", baseline, stairs_closed, "--output", tmp_path / "comparison.html")
    run_throng("study", rooms, "--seeds", 2, "--close", "<b>door</b>@20", "--output", tmp_path / "study")
    pages = [run_throng("report", baseline), *(path.read_text() for path in tmp_path.rglob("*.html"))]
    assert len(pages) == 3
    for page in pages:
        assert "<svg" in page
        assert "&#60;b&#62;door" in page
        assert not any(text in page for text in ("<script", "<b>", "src=", "href="))
    rows = csv.DictReader(run_throng("report", baseline, "--csv").splitlines())
    assert {row["id"] for row in rows if row["section"] == "groups"} == {"'=guests, all", "band"}


def test_comparison_with_a_run_that_was_cut_off_covers_the_same_ticks(baseline, cut_off):
    for runs, side in (((baseline, cut_off), "B"), ((cut_off, baseline), "A")):
        comparison = json.loads(run_throng("compare", *runs, "--json"))
        assert comparison["compared_ticks"] == 80
        assert comparison["end_reason"][side.lower()] == "ticks"
        for key in ("peak_density", "congested_time", "congested_person_seconds", "removal_count"):
            assert comparison[key]["difference"] == 0
        assert comparison["doors"]["<b>door</b>"]["count"]["difference"] == 0
        assert comparison["worsened_locations"] == []
        for option in ("--text", "--html"):
            assert f"{side} was cut off at 8 s" in run_throng("compare", *runs, option)


@pytest.mark.parametrize(
    ("event_count", "label"),
    [(3, "stairs closed 1-2 s, closed from 3 s"), (7, "stairs closed 1-2 s, 2 more times, closed from 7 s")],
)
def test_map_labels_later_closures_too(rooms, tmp_path, event_count, label):
    events = [f"--{'close' if time % 2 else 'open'}=stairs@{time}" for time in range(1, event_count + 1)]
    run_throng("reference", rooms, "--ticks", 80, "--threads", 1, "--output", tmp_path / "run", *events)
    assert f">{label}</text>" in run_throng("report", tmp_path / "run", "--html")


def test_comparison_calls_a_run_with_trapped_agents_worse(page, baseline, stairs_closed, tmp_path):
    run_throng("compare", baseline, stairs_closed, "--output", tmp_path / "page.html")
    page.goto((tmp_path / "page.html").as_uri())
    assert "3 of 163 agents not evacuated (3 trapped)" in page.locator(".warning").inner_text()
    assert page.get_by_text("B is worse").is_visible()
    map_a, map_b = page.locator(".maps", has_text="gallery").locator("figure").all()[:2]
    assert map_a.locator("svg text", has_text="stairs").all_text_contents() == ["stairs"]
    assert map_b.locator("svg text", has_text="stairs").all_text_contents() == ["stairs closed from 1 s"]
    assert "trapped" in map_b.inner_text()
    assert "trapped" not in map_a.inner_text()


def test_comparison_says_where_and_when_congestion_is_worst(rooms, baseline, tmp_path):
    run_throng("reference", rooms, "--close", "near", "--threads", 1, "--output", tmp_path / "run")
    comparison = json.loads(run_throng("compare", baseline, tmp_path / "run", "--json"))
    assert comparison["hot_spots"]["a"][0]["near"] == "<b>door</b>"
    location = comparison["worsened_locations"][0]
    assert math.dist((location["x"], location["y"]), (20.75, 0.5)) < 5
    assert 0 < location["peak_time"] < comparison["evacuation_time"]["b"]
    text = run_throng("compare", baseline, tmp_path / "run", "--text")
    assert re.search(
        r"The worst congestion of A is [\d.]+ persons/m² at [\d.]+ s, at \(.*\) near <b>door</b>", text
    )
    assert f"near {location['near']}, where it peaks at {location['peak_time']} s" in text


def test_hot_spot_is_not_named_after_stairs_above_it(rooms, tmp_path):
    scenario = tmp_path / "rooms.yaml"
    text = rooms.read_text().replace("[[10, 0.5], [10, 2.5]]", "[[10, 2], [10, 6]]")
    scenario.write_text(text.replace("((0 0, 10 0, 10 4, 0 4, 0 0))", "((0 0, 10 0, 10 6, 0 6, 0 0))"))
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "run")
    comparison = json.loads(run_throng("compare", tmp_path / "run", tmp_path / "run", "--json"))
    assert comparison["hot_spots"]["a"][0]["near"] == "<b>door</b>"


def test_printed_page_keeps_its_legends_and_headings(page, write_scenario, tmp_path):
    square = "POLYGON ((0 0, 20 0, 20 20, 0 20, 0 0))"
    corner = "POLYGON ((0 0, 2 0, 2 2, 0 2, 0 0))"
    names = [f"floor-{index}" for index in range(8)]
    scenario = write_scenario(
        levels=[{"id": name, "elevation": 4 * index, "walkable": square} for index, name in enumerate(names)],
        exits=[{"id": f"exit-{name}", "level": name, "area": corner} for name in names],
        groups=[{"id": f"group-{name}", "level": name, "positions": [[15, 15]]} for name in names],
    )
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "run")
    run_throng("report", tmp_path / "run", "--output", tmp_path / "page.html")
    page.goto((tmp_path / "page.html").as_uri())
    page.pdf(path=tmp_path / "page.pdf", format="A4")
    sheets = subprocess.check_output(["pdftotext", tmp_path / "page.pdf", "-"], text=True).split("\f")
    counts = [[sheet.count(text) for text in ("(elevation", "Fruin level", "longer")] for sheet in sheets]
    assert all(len(set(count)) == 1 for count in counts)
    assert sum(count[0] for count in counts) == len(names)

    number = str(1 + next(index for index, count in enumerate(counts) if count[0] > 0))
    image = subprocess.check_output(["pdftoppm", "-png", "-f", number, "-l", number, tmp_path / "page.pdf"])
    pixels = matplotlib.image.imread(io.BytesIO(image))[..., :3] * 255
    # No cell has the colour of "F ≤ 5", so only the legend can.
    assert (np.abs(pixels - (0x9C, 0x11, 0x16)).max(axis=2) < 4).sum() > 50


def test_a_comparison_names_every_other_difference_of_its_inputs(rooms, baseline, stairs_closed, tmp_path):
    (tmp_path / "edited.yaml").write_text(rooms.read_text().replace("count: 160", "count: 150"))
    run_throng("reference", tmp_path / "edited.yaml", "--ticks", 1, "--output", tmp_path / "scenarios")
    run_throng("reference", rooms, "--seed", 9, "--ticks", 1, "--output", tmp_path / "seeds")
    stored_run = Path(__file__).parents[1] / "data/stored-run-v3"
    runs = {"scenarios": tmp_path / "scenarios", "seeds": tmp_path / "seeds", "model versions": stored_run}
    for name, run in runs.items():
        for option in ("--text", "--html"):
            assert f"different {name}" in run_throng("compare", baseline, run, option)
    assert "different s" not in run_throng("compare", baseline, stairs_closed, "--text")
    versions = json.loads(run_throng("compare", baseline, stored_run, "--json"))["model_version"]
    assert versions["a"] != versions["b"]
