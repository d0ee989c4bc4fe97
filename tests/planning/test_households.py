"""Households and evacuation zones, from files to reports, on a cluster and through the Python client."""

import json
import urllib.request
from pathlib import Path

import pytest
import throng
from gis_files import convert_features, make_feature, make_rectangle, write_geojson
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng, start_cluster

CURVE = {"cumulative": [[0, 0], [900, 0.15], [1800, 0.5], [2700, 0.85], [3600, 1]]}
CAR = {"id": "car", "kind": "vehicle"}
CSV_KEYS = {"file": "census.csv", "count": "population", "x": "x", "y": "y"}


def make_street(length):
    return {
        "levels": [{"id": "ground", "walkable": make_rectangle(0, -6, length, 6)}],
        "exits": [{"id": "end", "area": make_rectangle(length - 3, -6, length, 6)}],
        "roads": [{"id": "street", "line": [[0, 0], [length, 0]], "speed_limit": 10}],
    }


@pytest.fixture
def district(write_scenario, tmp_path):
    (tmp_path / "census.csv").write_text("x,y,population\n20,0,50\n150,0,160\n260,0,80\n")
    return write_scenario(
        **make_street(400),
        evacuation_zones=[
            {"id": "<b>east</b>", "area": make_rectangle(200, -50, 320, 50)},
            {"id": "west", "area": make_rectangle(80, -50, 200, 50), "start": 30},
        ],
        households=[
            {
                "id": "residents",
                "census": CSV_KEYS | {"radius": 60},
                "size": 2.4,
                "departure": {"cumulative": [[0, 0], [20, 0.2], [60, 1]]},
                "modes": [CAR | {"share": 0.6}, {"id": "walk", "share": 0.4}],
            }
        ],
    )


def test_a_cluster_equals_the_reference_and_counts_every_person(district, tmp_path):
    run_throng("reference", district, "--output", tmp_path / "reference")
    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--threads", 1) as cluster:
        run = throng.submit_scenario(
            district, cluster.url, split_threshold=20, merge_threshold=5, round_ticks=10
        ).wait()
        assert run_throng("digest", run.location) == run_throng("digest", tmp_path / "reference")
        clearance = run.read_clearance()
        assert clearance.equals(throng.Run(tmp_path / "reference").read_clearance())
        with urllib.request.urlopen(f"{run.location}/clearance") as response:
            assert json.load(response)["evacuation_zones"] == run.read_report()["evacuation_zones"]
        homes = run.read_persons(0)
        early = run.read_persons(450)
    assert set(homes["kind"]) == {"origin", "car origin"}
    assert (
        homes["persons"].sum()
        == clearance["person_count"]["", ""]
        == clearance["exited_count"]["", ""]
        == 240
    )
    assert (
        homes.groupby("group")["persons"].sum()["residents/car/west"]
        == clearance["person_count"]["west", "car"]
    )
    assert set(early[early["kind"] == "vehicle"]["persons"]) == {2, 3}
    times = clearance["clearance_time_100"]
    assert times["<b>east</b>", "walk"] < times["west", "walk"] == times["", ""] > times["", "car"]


def test_a_report_that_is_cut_off_balances_with_the_stored_persons(district, tmp_path):
    run = throng.run_scenario(district, tmp_path / "run", ticks=555, nodes=2)
    report, persons = run.read_report(), run.read_persons(555)
    is_origin = persons["kind"].str.contains("origin")
    assert report["at_home_count"] == persons[is_origin]["persons"].sum() > 0
    assert report["present_count"] == persons[~is_origin]["persons"].sum() > 0
    assert report["exited_count"] == report["exits"]["end"]["person_count"] == 240 - persons["persons"].sum()
    assert report["exited_count"] > report["removal_count"] > 0
    assert report["clearance_time_90"] is None
    for name in ("report.txt", "report.html"):
        run_throng("report", run.location, "--output", tmp_path / name)
    text = (tmp_path / "report.txt").read_text()
    assert any(line.split()[:3] == ["west", "all", "160"] for line in text.splitlines())
    page = (tmp_path / "report.html").read_text()
    assert "Persons not cleared, by zone" in page and "<b>east" not in page


@pytest.mark.parametrize(("start", "expected_time"), [(0, 3100), (900, 4000)])
def test_cars_clear_a_zone_at_its_boundary(write_scenario, tmp_path, start, expected_time):
    (tmp_path / "census.csv").write_text("x,y,population\n25,0,500\n")
    scenario = write_scenario(
        **make_street(3025),
        evacuation_zones=[{"id": "zone", "area": make_rectangle(-50, -50, 1025, 50), "start": start}],
        households=[
            {
                "id": "r",
                "census": CSV_KEYS | {"radius": 10},
                "departure": CURVE,
                "modes": [CAR | {"share": 1}],
            }
        ],
    )
    run = throng.run_scenario(scenario, tmp_path / "run", nodes=2)
    run_throng("reference", scenario, "--output", tmp_path / "reference", "--threads", 1)
    assert run.read_digests().equals(throng.Run(tmp_path / "reference").read_digests())
    assert run.read_clearance()["clearance_time_90"]["zone", "car"] == pytest.approx(expected_time, rel=0.02)


def test_a_large_census_has_its_persons_and_cars(write_scenario, tmp_path):
    rows = [f"{50 + 40 * row},0,2881\n" for row in range(40)]
    (tmp_path / "census.csv").write_text("x,y,population\n" + "".join(rows))
    modes = [CAR | {"share": 0.65}, {"id": "walk", "share": 0.35}]
    households = {"id": "r", "census": CSV_KEYS, "size": 2.4, "departure": CURVE, "modes": modes}
    scenario = write_scenario(**make_street(1700), households=[households])
    run = throng.run_scenario(scenario, tmp_path / "run", ticks=300, nodes=2)
    run_throng("reference", scenario, "--ticks", 300, "--output", tmp_path / "reference")
    assert run.read_digests().equals(throng.Run(tmp_path / "reference").read_digests())
    report = run.read_report()
    assert report["groups"]["r/car"]["agent_count"] == pytest.approx(31_211, rel=0.002)
    assert run.read_persons(0)["persons"].sum() == 115_240
    assert (
        run.read_persons(300)["persons"].sum() + report["exited_count"] == 115_240 > report["at_home_count"]
    )


def test_the_example_district_runs_on_a_cluster(tmp_path):
    scenario = Path(__file__).parents[2] / "examples/district.yaml"
    run = throng.run_scenario(scenario, tmp_path / "run", nodes=2, ticks=3300, variant="contraflow")
    run_throng(
        "reference", scenario, "--ticks", 3300, "--variant", "contraflow", "--output", tmp_path / "reference"
    )
    assert run.read_digests().equals(throng.Run(tmp_path / "reference").read_digests())
    assert list(run.read_clearance()["person_count"].xs("", level="mode")) == [4800, 2760, 2040]


def test_a_shelter_admits_its_cars_on_a_cluster(write_scenario, tmp_path):
    (tmp_path / "census.csv").write_text("x,y,population\n100,0,240\n")
    street = make_street(600)
    street["exits"].append(
        {"id": "arena", "area": make_rectangle(300, -6, 320, 6), "capacity": 9, "parking": 60}
    )
    households = {"id": "r", "census": CSV_KEYS | {"radius": 90}, "size": 2.4, "departure": 0}
    scenario = write_scenario(**street, households=[households | {"modes": [CAR | {"share": 1}]}])
    run = throng.run_scenario(scenario, tmp_path / "run", nodes=3, split_threshold=6, merge_threshold=2)
    run_throng("reference", scenario, "--output", tmp_path / "reference")
    assert run.read_digests().equals(throng.Run(tmp_path / "reference").read_digests())
    arena, end = (run.read_report()["exits"][name] for name in ("arena", "end"))
    assert (arena["parked_count"], end["count"], arena["person_count"] + end["person_count"]) == (60, 40, 240)
    assert arena["parking_full_time"] == arena["last_time"] and arena["full_time"] is None


def test_every_census_format_gives_the_same_run(write_scenario, tmp_path):
    source = write_geojson(
        tmp_path / "census.geojson",
        make_feature([make_rectangle(0, -20, 100, 20)], Pop=31),
        make_feature([make_rectangle(100, -20, 150, 20)], Pop=None),
        make_feature([make_rectangle(150, -20, 200, 20)], [make_rectangle(220, -20, 280, 20)], Pop=1200),
    )
    files = [source, convert_features(source, "census.gpkg"), convert_features(source, "census.shp")]
    files.append(convert_features(source, "census.csv", "-lco", "GEOMETRY=AS_WKT"))
    digests = set()
    for file in files:
        census = {"file": file.name, "count": "pop"}
        households = {"id": "r", "census": census, "departure": {"uniform": [0, 600]}}
        scenario = write_scenario(**make_street(300), crs="EPSG:32722", households=[households])
        result = call_throng("check", scenario)
        assert (
            "r/walk: 1231 persons" in result.stdout
            and "rows without a count are left out: 1" in result.stderr
        )
        run_throng("reference", scenario, "--ticks", 100, "--output", tmp_path / f"run{file.suffix}")
        digests.add(run_throng("digest", tmp_path / f"run{file.suffix}"))
    assert len(digests) == 1


def write_grid_map(path):
    """Residential streets every 0.001 degrees, 20 by 20."""
    nodes = [
        f'<node id="{1 + 100 * row + column}" lat="{row / 1000}" lon="{column / 1000}"/>'
        for row in range(21)
        for column in range(21)
    ]
    lines = [[1 + 100 * first + second for second in range(21)] for first in range(21)]
    ways = [
        f'<way id="{number}">{"".join(f"<nd ref={chr(34)}{node}{chr(34)}/>" for node in line)}'
        '<tag k="highway" v="residential"/></way>'
        for number, line in enumerate(lines + [list(column) for column in zip(*lines, strict=True)], 1)
    ]
    path.write_text(f'<osm version="0.6">{"".join(nodes + ways)}</osm>')
    return path


def test_an_import_is_cut_at_the_margin_around_a_polygon(tmp_path):
    extract = write_grid_map(tmp_path / "grid.osm")
    zone = write_geojson(
        tmp_path / "zone.geojson", make_feature([make_rectangle(0.009, 0.009, 0.011, 0.011)])
    )
    options = ["--clip", zone, "--margin", 160, "--agents", 0, "--output", tmp_path]
    assert "20 exits, 10 roads and 0 agents" in call_throng("import", "osm", extract, *options).stderr
    (tmp_path / "census.csv").write_text("x,y,population\n0.01,0.01,60\n0.002,0.002,500\n")
    households = {"id": "r", "census": CSV_KEYS, "departure": 0, "modes": [CAR | {"share": 1}]}
    with (tmp_path / "scenario.yaml").open("a") as file:
        file.write(f"households: [{json.dumps(households)}]\n")
        file.write("evacuation_zones: [{id: z, area: {file: zone.geojson}}]\n")
    run_throng("reference", tmp_path / "scenario.yaml", "--output", tmp_path / "run")
    report = throng.Run(tmp_path / "run").read_report()
    assert report["exited_count"] == report["person_count"] == 60
    assert report["clearance_time_100"] < report["evacuation_time"] - 10

    write_geojson(zone, make_feature([make_rectangle(0.1, 0.1, 0.11, 0.11)]))
    result = call_throng("import", "osm", extract, *options)
    assert result.returncode == EXIT_BAD_INPUT and "no way in that area" in result.stderr


@pytest.mark.parametrize("row_count", [45_000, 400_000])
def test_too_many_origins_are_refused(write_scenario, tmp_path, row_count):
    """Each row has 100 origins. The first census is refused by its count, and the second by its sample."""
    (tmp_path / "census.csv").write_text("x,y,population\n" + "500,500,400\n" * row_count)
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": make_rectangle(0, 0, 1000, 1000)}],
        exits=[{"id": "east", "area": make_rectangle(997, 0, 1000, 1000)}],
        households=[
            {
                "id": "residents",
                "census": CSV_KEYS | {"radius": 300},
                "size": 1,
                "departure": 0,
                "modes": [{"id": "walk", "share": 1}],
            }
        ],
    )
    result = call_throng("check", scenario)
    assert result.returncode == EXIT_BAD_INPUT
    assert "'residents': the origins exceed the limit of 4000000" in result.stderr
