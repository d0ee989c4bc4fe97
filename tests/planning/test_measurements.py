"""Measurements, the results of roads, time series and GeoPackages (docs/measurements.md)."""

import io
import json
import math
import re
import shutil
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import matplotlib.image
import pandas as pd
import pytest
import throng
from playwright.sync_api import expect
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng, serve_runs, start_cluster

# 1,000 cars are due in 600 s on three lanes that narrow to one at x = 1000.
NARROWING = """
levels: [{id: ground, walkable: "POLYGON ((0 -8, 1500 -8, 1500 8, 0 8, 0 -8))"}]
roads:
  - {id: avenue, line: [[0, 0], [1000, 0]], lanes: 3, oneway: true}
  - {id: bridge, line: [[1000, 0], [1500, 0]], lanes: 1, oneway: true}
exits: [{id: east, area: "POLYGON ((1490 -8, 1500 -8, 1500 8, 1490 8, 1490 -8))"}]
vehicles: [{id: cars, count: 1000, from: [10, 0], end: 600}]
"""
# Pedestrians cross a street with traffic, in UTM zone 22S. Some names look like markup or formulas.
SQUARE = """
crs: EPSG:32722
levels:
  - {id: ground, walkable: "POLYGON ((480000 6670000, 480040 6670000, 480040 6670030, 480000 6670030, 480000 6670000))"}
exits:
  - {id: north, area: "POLYGON ((480005 6670029, 480035 6670029, 480035 6670030, 480005 6670030, 480005 6670029))"}
groups:
  - {id: crowd, area: "POLYGON ((480002 6670001, 480038 6670001, 480038 6670009, 480002 6670009, 480002 6670001))", count: 150}
sources:
  - {id: residents, area: "POLYGON ((480002 6670001, 480038 6670001, 480038 6670009, 480002 6670009, 480002 6670001))",
     count: 30, departure: {uniform: [0, 40]}}
roads: [{id: "<b>street</b>", line: [[480140, 6670015], [479900, 6670015]]}]
vehicles: [{id: cars, count: 12, from: [479900, 6670015], to: [480140, 6670015], end: 30}]
measurements:
  - {id: "=middle, all", area: "POLYGON ((480010 6670005, 480030 6670005, 480030 6670020, 480010 6670020, 480010 6670005))"}
  - {id: cordon, line: [[480040, 6670025], [480000, 6670025]]}
  - {id: screenline, line: [[480100, 6670020], [480100, 6670010]]}
"""  # noqa: E501
MIDDLE_BOX = (480010, 6670005, -1, 480030, 6670020, 1)
QUEUE_COLOR = (0xC4, 0x1E, 0x5C)
STREET_COLOR = (0xB4, 0xBB, 0xC4)
SERIES_NAMES = ["persons", "exits", "doors", "measurements", "roads"]
RETENTION_OPTIONS = {"nodes": 2, "retain_ticks": 100, "split_threshold": 40}


def run_reference(directory, text, *options):
    (directory / "scenario.yaml").write_text(text)
    run_throng(
        "reference", directory / "scenario.yaml", "--output", directory / "run", "--threads", 1, *options
    )
    return directory / "run"


@pytest.fixture(scope="module")
def narrowing(tmp_path_factory):
    return run_reference(tmp_path_factory.mktemp("narrowing"), NARROWING)


@pytest.fixture(scope="module")
def square(tmp_path_factory):
    return run_reference(tmp_path_factory.mktemp("square"), SQUARE)


def fetch_text(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return response.read().decode()


def read_layer(path, layer):
    command = ["ogr2ogr", "-f", "CSV", "/vsistdout/", path, layer, "-lco", "GEOMETRY=AS_WKT"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert result.stderr == ""
    return pd.read_csv(io.StringIO(result.stdout))


def check_bottleneck(run):
    """A queue that grows for 600 s delays the mean car by half of the time in which it then drains."""
    report = run.read_report()
    capacity = report["exits"]["east"]["flow"]
    worst = run.read_bottlenecks().iloc[0]
    assert (worst["road"], worst["direction"], worst["x"]) == ("avenue", "forward", 1000)
    assert worst["delay_hours"] == pytest.approx(500 * (1000 / capacity - 600) / 3600, rel=0.1)
    roads = run.read_series("roads", 300)
    assert roads["delay_hours"].sum() == pytest.approx(report["vehicle_delay_hours"], abs=0.01)
    bridge = roads.query("road == 'bridge' and start_time == 900").iloc[0]
    assert bridge["flow"] == pytest.approx(3600 * capacity, rel=0.05)
    assert bridge["queue"] == 0


def check_occupancy(run):
    series = run.read_series("measurements", 1).query("kind == 'area'").set_index("start_time")
    assert series["occupancy"].max() > 30 and series["vehicle_count"].max() > 0
    for second in [*range(0, 40, 3), int(series.index[-1])]:
        agents = run.read_frame(10 * second, box=MIDDLE_BOX)
        assert series["occupancy"][second] == len(agents)
        for kind in ("pedestrian", "vehicle"):
            speeds = [math.hypot(row.vx, row.vy) for row in agents.itertuples() if row.kind == kind]
            assert series[f"{kind}_count"][second] == len(speeds)
            if speeds:
                assert series[f"{kind}_speed"][second] == pytest.approx(sum(speeds) / len(speeds), abs=0.002)


def test_the_narrowing_road_ranks_first_with_its_delay(narrowing):
    with throng.Run(narrowing) as run:
        check_bottleneck(run)
        vehicles = run.read_frame(7000, box=(0, -8, -1, 1000, 8, 1))
        avenue = run.read_series("roads", 1, 7000, 7010).set_index("road").loc["avenue"]
        assert avenue["vehicle_count"] == pytest.approx(len(vehicles), abs=1)
        assert avenue["queue"] == pytest.approx((vehicles["vx"] < 2).sum(), abs=3)
        assert avenue["waiting"] == 1000 - run.read_digests()["birth_count"][7000]
    for output in (run_throng("report", narrowing, "--text"), run_throng("report", narrowing, "--html")):
        assert "The worst bottleneck is the road avenue toward the road bridge," in output
        assert "Peak density" not in output
    assert "bottlenecks,avenue forward,delay_hours,1" in run_throng("report", narrowing, "--csv")


def count_pixels(element, color):
    pixels = matplotlib.image.imread(io.BytesIO(element.screenshot()))[..., :3]
    return (abs(pixels * 255 - color).max(axis=2) < 40).sum()


@pytest.mark.parametrize("count", [1000, 200_000], ids=["vehicles", "roads"])
def test_the_viewer_shows_a_queue(page, tmp_path, count):
    run = run_reference(tmp_path, NARROWING.replace("count: 1000", f"count: {count}"), "--ticks", 3000)
    with serve_runs(run) as url:
        page.goto(f"{url}#tilt=0&x=900&y=0.3&distance=400")
        expect(page.locator("#clock")).to_contain_text("(tick 0)", timeout=60_000)
        assert count_pixels(page.locator("canvas"), QUEUE_COLOR) < 20
        page.locator("#slider").fill("3000")
        expect(page.locator("#clock")).to_contain_text("(tick 3000)", timeout=60_000)
        assert count_pixels(page.locator("canvas"), QUEUE_COLOR) > 100


def test_a_map_with_many_edges_shows_its_streets(page, tmp_path):
    """The 150 streets have 22,500 edges, which are drawn as pixels."""
    streets = [
        {"id": f"street-{y}", "line": [[10 * x, 20 * y + x % 2] for x in range(151)]} for y in range(1, 151)
    ]
    scenario = {
        "levels": [{"id": "ground", "walkable": "POLYGON ((0 0, 1500 0, 1500 3010, 0 3010, 0 0))"}],
        "exits": [{"id": "west", "area": "POLYGON ((0 0, 1 0, 1 5, 0 5, 0 0))"}],
        "groups": [{"id": "walker", "positions": [[5, 2]]}],
        "roads": streets,
    }
    run_throng("report", run_reference(tmp_path, json.dumps(scenario)), "--output", tmp_path / "report.html")
    page.goto((tmp_path / "report.html").as_uri())
    assert count_pixels(page.locator(".maps figure > svg").first, STREET_COLOR) > 5000


def test_a_cluster_with_retention_ranks_the_same_road(narrowing, tmp_path):
    scenario = narrowing.with_name("scenario.yaml")
    with throng.run_scenario(scenario, tmp_path / "run", **RETENTION_OPTIONS) as run:
        assert run.read_digests().equals(throng.Run(narrowing).read_digests())
        assert run.read_report()["density_interval"] == 5
        check_bottleneck(run)
        with pytest.raises(throng.InputError, match="interval of 7 s is no multiple of 5 s"):
            run.read_series("roads", 7)


def test_measurements_equal_the_counts_of_the_agents(square):
    with throng.Run(square) as run:
        check_occupancy(run)
        measurements = run.read_report()["measurements"]
    cordon, screenline = measurements["cordon"], measurements["screenline"]
    assert cordon["persons_forward"] - cordon["persons_backward"] == 180
    assert (screenline["vehicles_forward"], screenline["vehicles_backward"]) == (0, 12)
    assert screenline["persons_backward"] == 12
    assert measurements["=middle, all"]["peak_occupancy"] > 30


def test_households_count_as_persons_and_wait_at_their_origins(tmp_path):
    """100 cars of three persons are due at once, on a road that passes one in two seconds."""
    (tmp_path / "census.csv").write_text("x,y,people\n100,0,300\n")
    scenario = """
    levels: [{id: ground, walkable: "POLYGON ((0 -8, 600 -8, 600 8, 0 8, 0 -8))"}]
    roads: [{id: lane, line: [[0, 0], [600, 0]], oneway: true}]
    exits: [{id: east, area: "POLYGON ((590 -8, 600 -8, 600 8, 590 8, 590 -8))"}]
    households:
      - {id: residents, census: {file: census.csv, count: people, x: x, y: y, radius: 60}, size: 3,
         departure: 10, modes: [{id: car, kind: vehicle, share: 1}]}
    measurements:
      - {id: cordon, line: [[400, -8], [400, 8]]}
      - {id: all, area: "POLYGON ((0 -8, 600 -8, 600 8, 0 8, 0 -8))"}
    """
    run = throng.Run(run_reference(tmp_path, scenario))
    cordon = run.read_report()["measurements"]["cordon"]
    assert (cordon["vehicles_forward"], cordon["persons_forward"]) == (100, 300)
    assert run.read_series("exits", 1000)[["agent_count", "person_count"]].values.tolist() == [[100, 300]]
    at_home, present = run.read_series("persons", 60).loc[0, ["at_home_count", "present_count"]]
    assert at_home > 0 and present > 0
    assert run.read_series("measurements", 1, 600, 610)["occupancy"][1] == present
    assert run.read_series("roads", 1, 600, 610)["waiting"][0] == at_home / 3
    origins = read_layer(run.export(tmp_path / "results.gpkg", "gpkg", interval=60), "origins")
    sums = origins.query("start_time == 0")[["at_home_at_start", "at_home_at_end"]].sum()
    assert list(sums) == [300, at_home]


def test_a_reversed_road_has_its_traffic_in_the_backward_direction(tmp_path):
    scenario = """
    levels: [{id: ground, walkable: "POLYGON ((0 -8, 900 -8, 900 48, 0 48, 0 -8))"}]
    roads:
      - {id: start, line: [[0, 0], [200, 0]], lanes: 2}
      - {id: outbound, line: [[200, 0], [250, 40], [650, 40], [700, 0]], oneway: true}
      - {id: inbound, line: [[700, 0], [200, 0]], oneway: true}
      - {id: end, line: [[700, 0], [900, 0]], lanes: 2}
    exits: [{id: east, area: "POLYGON ((890 -8, 900 -8, 900 8, 890 8, 890 -8))"}]
    vehicles: [{id: cars, count: 40, from: [10, 0], end: 200}]
    events: [{time: 100, contraflow: inbound, toward: [900, 0]}]
    """
    roads = throng.Run(run_reference(tmp_path, scenario)).read_series("roads", 100)
    assert set(roads.query("road == 'inbound'")["direction"]) == {"backward"}
    assert roads.query("road == 'inbound'")["start_time"].min() == 100
    assert set(roads.query("road != 'inbound'")["direction"]) == {"forward"}


def test_a_run_of_an_earlier_release_has_series_and_layers(tmp_path):
    run = throng.Run(shutil.copytree(Path(__file__).parents[1] / "data/stored-run-v3", tmp_path / "run"))
    report = run.read_report()
    assert (report["bottlenecks"], report["measurements"]) == ([], {})
    assert run.read_series("persons")["exited_count"][0] == report["removal_count"]
    path = run.export(tmp_path / "results.gpkg", "gpkg")
    assert read_layer(path, "roads").empty and not read_layer(path, "density").empty


def test_a_measurement_that_no_agent_can_reach_has_a_warning(tmp_path):
    lines = {"astray": [[100, 50], [100, 60]], "road": [[1700, -2], [1700, -1]], "floor": [[9, 7], [8, 7]]}
    measurements = [{"id": name, "line": line} for name, line in lines.items()]
    text = f"{NARROWING.replace('[1500, 0]]', '[1800, 0]]')}measurements: {json.dumps(measurements)}"
    (tmp_path / "scenario.yaml").write_text(text)
    result = call_throng("check", tmp_path / "scenario.yaml")
    assert "is valid, with 1 warning" in result.stdout and "'astray': it counts nobody" in result.stderr


def test_a_cluster_serves_the_results_of_the_reference(square, tmp_path):
    expected = throng.Run(square)
    with start_cluster(tmp_path / "cluster", "--nodes", 2) as cluster:
        runs = [
            throng.submit_scenario(
                square.with_name("scenario.yaml"),
                cluster.url,
                split_threshold=40,
                retain_ticks=count,
                round_ticks=round_ticks,
            ).wait()
            for count, round_ticks in ((None, 10), (100, 1))
        ]
        runs.append(runs[0].fork(205).wait())
        for run in runs:
            with run:
                assert run.read_digests().equals(expected.read_digests())
                assert run.read_series("measurements", 1).equals(expected.read_series("measurements", 1))
                check_occupancy(run)
        for name in SERIES_NAMES:
            text = run_throng("series", square, name, "--interval", 10)
            assert fetch_text(f"{runs[0].location}/series/{name}?interval=10&format=csv") == text
            assert run_throng("series", runs[2].location, name, "--interval", 10) == text
        (road,) = json.loads(fetch_text(f"{runs[0].location}/bottlenecks"))
        assert road.items() < expected.read_report()["bottlenecks"][0].items()
        assert (road["road"], road["direction"]) == ("<b>street</b>", "backward")


def test_series_add_up_to_the_report(square, baseline):
    run = throng.Run(square)
    persons = run.read_series("persons", 7)
    assert set(persons[["at_home_count", "present_count", "exited_count"]].sum(axis=1)) == {192}
    assert persons["end_time"].iloc[-1] == run.read_report()["evacuation_time"]
    exits = run.read_series("exits", 7)
    assert list(exits["person_count"].cumsum()) == list(exits["total_person_count"])
    assert exits["person_count"].sum() == 180
    later_exits = run.read_series("exits", 7, first_tick=210)
    assert later_exits.equals(exits[3:].reset_index(drop=True))
    doors = throng.Run(baseline).read_series("doors", 10)
    assert doors["agent_count"].sum() == throng.Run(baseline).read_report()["doors"]["<b>door</b>"]["count"]
    assert throng.Run(baseline).read_series("roads").empty


def test_series_files_keep_names_as_text_and_replace_only_earlier_ones(square, tmp_path):
    for name in ("series.csv", "series.csv", "series.json", "series.json"):
        run_throng("series", square, "measurements", "--output", tmp_path / name)
    assert ',"\'=middle, all",area,' in (tmp_path / "series.csv").read_text()
    assert json.loads((tmp_path / "series.json").read_text())["rows"][0][2] == "=middle, all"
    subprocess.run(["ogr2ogr", tmp_path / "census.gpkg", tmp_path / "series.csv"], check=True)
    result = call_throng("export", square, "--format", "gpkg", "--output", tmp_path / "census.gpkg")
    assert result.returncode == EXIT_BAD_INPUT and "no earlier export" in result.stderr


def test_gdal_reads_the_layers_with_their_crs(square, tmp_path):
    run = throng.Run(square)
    run.export(tmp_path / "results.gpkg", "gpkg", layers="exits,roads")
    path = run.export(tmp_path / "results.gpkg", "gpkg", interval=10)
    info = subprocess.run(["ogrinfo", "-so", "-al", path], capture_output=True, text=True, check=True)
    assert info.stderr == ""
    layers = re.findall(r"Layer name: (\w+)", info.stdout)
    assert layers == ["roads", "density", "origins", "exits", "measurements", "caught"]
    assert info.stdout.count('PROJCRS["WGS 84 / UTM zone 22S"') == len(layers)
    for name in ("roads", "exits", "measurements"):
        expected = run.read_series(name, 10)
        pd.testing.assert_frame_equal(read_layer(path, name).drop(columns="WKT"), expected, check_dtype=False)
    assert set(read_layer(path, "roads")["WKT"]) == {"MULTILINESTRING ((479900 6670015,480140 6670015))"}
    origins = read_layer(path, "origins").query("start_time == 0").groupby("group")["at_home_at_start"].sum()
    assert dict(origins) == {"cars": 12, "residents": 30}
    density = read_layer(path, "density").query("start_time == 0")
    pedestrian_counts = [(run.read_frame(tick)["kind"] == "pedestrian").sum() for tick in range(0, 100, 10)]
    assert density["pedestrian_count"].sum() == pytest.approx(sum(pedestrian_counts) / 10)


def test_the_caught_are_a_layer_and_marks_on_the_map(tmp_path):
    flood = "POLYGON ((20 0, 100 0, 100 10, 20 10, 20 0))"
    scenario = f"""
    levels: [{{id: street, walkable: "POLYGON ((0 0, 100 0, 100 10, 0 10, 0 0))"}}]
    exits: [{{id: west, area: "POLYGON ((0 0, 1 0, 1 10, 0 10, 0 0))"}}]
    profiles: [{{id: steady, speed: 1}}]
    groups: [{{id: walkers, profile: steady, positions: [[10, 2], [57, 2], [58, 2], [88, 7]]}}]
    hazards: [{{id: flood, arrival: [{{area: "{flood}", time: 25}}], catches: true}}]
    """
    run = run_reference(tmp_path, scenario)
    caught = read_layer(throng.Run(run).export(tmp_path / "results.gpkg", "gpkg", interval=10), "caught")
    assert caught.values.tolist() == [
        ["POINT (32.5 2.5)", 20, caught["end_time"][0], 25, "flood", "street", "walkers", 2],
        ["POINT (62.5 7.5)", 20, caught["end_time"][0], 25, "flood", "street", "walkers", 1],
    ]
    assert "caught by a hazard" in run_throng("report", run, "--html")


def test_layers_in_degrees_keep_holes_and_parts(tmp_path):
    ring = "(-51.2 -30.0, -51.199 -30.0, -51.199 -29.999, -51.2 -29.999, -51.2 -30.0)"
    hole = "(-51.1996 -29.9996, -51.1994 -29.9996, -51.1994 -29.9994, -51.1996 -29.9996)"
    part = "(-51.198 -30.0, -51.197 -30.0, -51.197 -29.999, -51.198 -30.0)"
    scenario = f"""
    crs: EPSG:4326
    levels: [{{id: ground, walkable: "POLYGON ({ring})"}}]
    exits: [{{id: out, area: "POLYGON ({hole})"}}]
    groups: [{{id: one, positions: [[-51.1997, -29.9997]]}}]
    measurements: [{{id: rest, area: "MULTIPOLYGON (({ring}, {hole}), ({part}))"}}]
    """
    path = throng.Run(run_reference(tmp_path, scenario)).export(tmp_path / "results.gpkg", "gpkg")
    info = subprocess.check_output(["ogrinfo", "-so", path, "measurements"], text=True)
    assert 'ID["EPSG",4326]' in info and "Extent: (-51.200000, -30.000000) - (-51.197000, -29.999000)" in info
    query = "SELECT ST_IsValid(geom), ST_NumGeometries(geom), ST_NRings(geom) FROM measurements"
    values = subprocess.check_output(["ogrinfo", "-q", path, "-sql", query], text=True)
    assert re.findall(r"= (\d+)", values) == ["1", "2", "3"]


def test_comparisons_have_the_changes_of_roads_and_measurements(square, tmp_path):
    closed = run_reference(tmp_path, SQUARE, "--close", "<b>street</b>@5")
    comparison = throng.Run(square).compare(throng.Run(closed))
    assert comparison["measurements"]["screenline"]["vehicles_backward"]["difference"] < 0
    assert comparison["vehicle_hours"]["difference"] < 0
    assert comparison["bottlenecks"]["a"][0]["road"] == "<b>street</b>"
    page = run_throng("compare", square, closed, "--html")
    assert "Delay, B - A" in page and "Measurements, A → B" in page and "<b>" not in page


def test_a_run_without_states_has_measurements_but_no_roads(square, tmp_path):
    run = throng.Run(run_reference(tmp_path, SQUARE, "--digests-only"))
    assert run.read_report()["measurements"] == throng.Run(square).read_report()["measurements"]
    with pytest.raises(throng.InputError, match="--digests-only"):
        run.read_series("roads")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["series", "queues"], "no series 'queues'; expected one of persons, exits"),
        (["series", "roads", "--interval", 0], "--interval"),
        (["series", "roads", "--from", 5], "the first tick, 5, is no multiple of 10"),
        (["series", "exits", "--to", 99999], "past the end of the run"),
        (["series", "exits", "--from", 20, "--to", 10], "the first tick, 20, is after the last, 10"),
        (["export", "--format", "gpkg", "--every", 10], "--every does not apply to --format gpkg"),
        (["export", "--format", "csv", "--interval", 10], "--interval does not apply to --format csv"),
        (["export", "--format", "gpkg", "--layers", "queues"], "queues not in"),
    ],
)
def test_faulty_requests_are_refused_without_a_file(square, tmp_path, arguments, message):
    result = call_throng(arguments[0], square, *arguments[1:], "--output", tmp_path / "output")
    assert result.returncode == EXIT_BAD_INPUT and message in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_the_server_of_the_viewer_refuses_a_faulty_request(square):
    with serve_runs(square) as url:
        assert json.loads(fetch_text(f"{url}runs/a/series/exits"))["rows"][0][2:4] == ["north", 180]
        for query in ("series/exits?interval=0", "series/exits?format=xml", "bottlenecks?count=-1"):
            with pytest.raises(urllib.error.HTTPError, match="400"):
                fetch_text(f"{url}runs/a/{query}")


@pytest.mark.parametrize(
    ("measurements", "message"),
    [
        (
            [{"id": f"m{index}", "line": [[0, 0], [1, 1]]} for index in range(1001)],
            "exceed the limit of 1000",
        ),
        ([{"id": "neither"}], "expected either 'area' or 'line'"),
        ([{"id": "both", "line": [[0, 0], [1, 1]], "area": "POLYGON ((0 0, 1 0, 1 1, 0 0))"}], "either"),
        ([{"id": "avenue", "line": [[0, 0], [1, 1]]}], "avenue"),
    ],
    ids=["too many", "no geometry", "two geometries", "repeated ID"],
)
def test_faulty_measurements_are_refused(tmp_path, measurements, message):
    (tmp_path / "scenario.yaml").write_text(f"{NARROWING}measurements: {json.dumps(measurements)}")
    result = call_throng("check", tmp_path / "scenario.yaml")
    assert result.returncode == EXIT_BAD_INPUT and message in result.stderr
