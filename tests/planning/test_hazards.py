"""Hazards from files to reports, on clusters and through the Python client."""

import csv
import io
import json
from urllib.request import urlopen

import pytest
import throng
from gis_files import convert_features, make_feature, make_rectangle, run_gdal, write_geojson
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng, serve_runs, start_cluster

CRS = "EPSG:32722"
NODATA = 255
# Seconds, in pixels of 10 m from x = 0. The second row is the southern one.
PIXELS = [[NODATA, 9, 9, 9, *[NODATA] * 16], [3, 1, NODATA, 0, *[NODATA] * 15, 2]]
EXPECTED_CATCHES = [(0, 32.5, 2.5), (1, 12.5, 2.5), (2, 192.5, 2.5), (3, 2.5, 2.5), (9, 12.5, 12.5)]


def make_street(*hazards):
    """100 walkers at 1 m/s start 5, 15, ... 995 m from the exit."""
    return {
        "crs": CRS,
        "levels": [{"id": "street", "walkable": make_rectangle(-1, 0, 1000, 5)}],
        "exits": [{"id": "west", "area": make_rectangle(-1, 0, 0, 5)}],
        "profiles": [{"id": "steady", "speed": 1}],
        "groups": [
            {"id": "<b>walkers", "profile": "steady", "positions": [[x, 2] for x in range(5, 1000, 10)]}
        ],
        "hazards": hazards,
    }


@pytest.fixture
def flood(tmp_path):
    source = write_geojson(
        tmp_path / "flood.geojson", make_feature([make_rectangle(-5, 0, 1000, 5)], Seconds=600)
    )
    return {
        "id": "flood",
        "arrival": {"file": convert_features(source, "flood.gpkg").name, "time": "seconds"},
    }


def run_reference(scenario, *options, name="reference"):
    run_throng("reference", scenario, "--output", scenario.with_name(name), "--threads", 1, *options)
    return throng.Run(scenario.with_name(name))


def fetch_json(url):
    with urlopen(url) as response:
        return json.load(response)


def run_on_cluster(scenario):
    run = throng.run_scenario(
        scenario, scenario.with_name("run"), nodes=3, threads=1, round_ticks=10, split_threshold=20
    )
    assert run.read_digests().equals(run_reference(scenario, "--digests-only").read_digests())
    return run


def test_flood_catches_40_of_100_walkers(write_scenario, flood):
    with run_on_cluster(write_scenario(**make_street(flood | {"catches": True}))) as run:
        report = run.read_report()
        caught = run.read_caught()
        last_agents = run.read_frame(6000)
        digests = run.read_digests()
    assert (report["end_reason"], report["ticks"], report["evacuation_time"]) == ("caught", 6001, None)
    counts = [report[f"{key}_count"] for key in ("person", "at_home", "present", "exited", "caught")]
    assert counts == [100, 0, 0, 60, 40]
    assert (report["removal_count"], report["not_evacuated_count"], report["unborn_count"]) == (60, 40, 0)
    assert report["groups"]["<b>walkers"]["removal_count"] == report["exits"]["west"]["count"] == 60
    assert report["clearance_time_50"] == pytest.approx(495, abs=2)
    assert report["clearance_time_90"] is None
    totals = {"caught_count": 40, "exposure": 40, "first_caught_time": 600, "last_caught_time": 600}
    assert report["hazards"] == {"flood": totals | {"start_time": 0, "groups": {"<b>walkers": totals}}}
    assert sum(location["caught_count"] for location in report["caught_locations"]) == 40
    assert set(zip(caught["time"], caught["hazard"], caught["level"], strict=True)) == {
        (600, "flood", "street")
    }
    assert list(caught["x"]) == list(last_agents["x"] // 5 * 5 + 2.5)
    assert (digests["agent_count"] == digests["birth_count"] - digests["removal_count"]).all()
    text = run_throng("report", run.location, "--text")
    assert "40 of 100 agents not evacuated (40 caught)" in text
    assert "Persons caught" in text
    rows = run_throng("report", run.location, "--csv").splitlines()
    assert {"exposed_groups,flood/<b>walkers,caught_count,40", "caught_locations,0,level,street"} <= set(rows)
    page = run_throng("report", run.location, "--html")
    assert "Persons caught" in page
    assert "<b>walkers" not in page
    with serve_runs(run.location) as url:
        counts = fetch_json(url.rstrip("/") + "/runs/a/ticks/6001/counts")
    assert (counts["removal_count"], counts["caught_agent_count"], counts["unborn_count"]) == (60, 40, 0)


def test_exposure_is_8000_person_seconds(write_scenario, flood):
    report = run_on_cluster(write_scenario(**make_street(flood))).read_report()
    assert (report["end_reason"], report["caught_count"]) == ("evacuated", 0)
    assert report["exposure"] == pytest.approx(8000, rel=0.01)


def test_blocked_walkers_are_trapped(write_scenario, flood):
    report = run_reference(
        write_scenario(**make_street(flood | {"blocks": True})), "--digests-only"
    ).read_report()
    assert (report["end_reason"], report["trapped_count"], report["caught_count"]) == ("trapped", 40, 0)


@pytest.fixture
def town(write_scenario, tmp_path):
    """A flood runs along the southern of two streets, which have a crowd, households and through traffic."""
    walkable = "POLYGON ((0 0, 120 0, 120 10, 20 10, 20 40, 120 40, 120 50, 0 50, 0 0))"
    arrivals = [{"area": make_rectangle(x, 0, x + 10, 10), "time": 100 - x} for x in range(30, 100, 10)]
    write_geojson(tmp_path / "census.geojson", make_feature([make_rectangle(20, 0, 100, 10)], residents=90))
    residents = {
        "id": "residents",
        "census": {"file": "census.geojson", "count": "residents"},
        "size": 3,
        "departure": {"uniform": [0, 90]},
        "modes": [{"id": "car", "kind": "vehicle", "share": 0.5}, {"id": "walk", "share": 0.5}],
    }
    return write_scenario(
        duration=120,
        levels=[{"id": "ground", "walkable": walkable}],
        exits=[
            {"id": "south", "area": make_rectangle(119, 0, 120, 10)},
            {"id": "north", "area": make_rectangle(119, 40, 120, 50)},
        ],
        groups=[
            {
                "id": "crowd",
                "area": make_rectangle(0, 0, 90, 10),
                "count": 200,
                "start_delay": {"uniform": [0, 60]},
            }
        ],
        evacuation_zones=[{"id": "centre", "area": make_rectangle(0, 0, 110, 50)}],
        households=[residents],
        roads=[
            {"id": "south-road", "line": [[-100, 5], [10, 5], [140, 5]]},
            {"id": "north-road", "line": [[10, 5], [10, 45], [140, 45]]},
        ],
        vehicles=[{"id": "cars", "count": 15, "from": [-90, 5], "end": 45}],
        hazards=[{"id": "flood", "start": 5, "blocks": True, "catches": True, "arrival": arrivals}],
        variants=[
            {"id": "later", "events": [{"time": 20.5, "start": "flood"}]},
            {"id": "outbound", "events": [{"time": 3, "contraflow": "*-road", "toward": [140, 25]}]},
        ],
    )


@pytest.mark.parametrize("options", [(), ("--variant", "outbound")])
def test_persons_balance_while_households_are_caught(town, options):
    with run_reference(town, *options) as run:
        report = run.read_report()
        caught = run.read_caught()
    assert set(caught["group"]) >= {"crowd", "residents/car/centre", "residents/walk/centre"}
    caught_by_group = {
        name: group["caught_count"] for name, group in report["groups"].items() if group["caught_count"]
    }
    assert caught.groupby("group")["person_count"].sum().to_dict() == caught_by_group
    assert report["exited_count"] == sum(item["person_count"] for item in report["exits"].values())
    assert report["removal_count"] == sum(item["count"] for item in report["exits"].values())
    assert report["exposure"] == report["caught_count"]
    agent_keys = ("removal_count", "caught_agent_count", "remaining_count", "unborn_count")
    assert sum(report[key] for key in agent_keys) == report["agent_count"]
    rows = csv.DictReader(io.StringIO(run_throng("series", run.location, "persons", "--interval", 10)))
    for row in rows:
        counts = [int(row[f"{key}_count"]) for key in ("at_home", "present", "exited", "caught")]
        assert min(counts) >= 0
        assert sum(counts) == (90 if row["zone"] else 305)
    assert report["at_home_count"] + report["present_count"] + report["exited_count"] == 305 - sum(
        caught["person_count"]
    )


def test_killed_node_and_fork_give_the_reference(town, tmp_path):
    reference = run_reference(town)
    later_reference = run_reference(town, "--variant", "later", name="later")
    assert 0 < later_reference.read_report()["caught_count"] < reference.read_report()["caught_count"]
    with start_cluster(tmp_path / "cluster", "--nodes", 4, "--threads", 1) as cluster:
        url = cluster.submit_run(town, "--round-ticks", 10, "--split-threshold", 30, "--rate", 200)
        with throng.Run(url) as run, reference:
            run.wait(tick=250)
            busiest_node = max(cluster.get_status()["nodes"], key=lambda node: node["region_count"])
            cluster.kill_processes([cluster.list_processes("node")[busiest_node["id"]]])
            assert run.wait().read_digests().equals(reference.read_digests())
            assert run.read_caught().equals(reference.read_caught())
            caught_counts = [summary["caught_count"] for summary in fetch_json(url + "/summaries")]
            assert sum(caught_counts) == fetch_json(url + "/clearance")["caught_count"]
            assert sum(caught_counts) == sum(run.read_caught()["person_count"])
            with run.fork(50, variant="later", round_ticks=10) as fork:
                assert fork.wait().read_digests().equals(later_reference.read_digests())
                assert fork.read_report()["hazards"] == later_reference.read_report()["hazards"]


@pytest.fixture
def write_raster(tmp_path):
    def write(*options, pixels=PIXELS, nodata=f"NODATA_value {NODATA}\n"):
        header = f"ncols 20\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 10\n{nodata}"
        (tmp_path / "flood.asc").write_text(header + "\n".join(" ".join(map(str, row)) for row in pixels))
        run_gdal("gdal_translate", "-a_srs", CRS, *options, tmp_path / "flood.asc", tmp_path / "flood.tif")
        return tmp_path / "flood.tif"

    return write


@pytest.fixture
def write_square(write_scenario):
    def write(arrival, **keys):
        positions = [[x, 1] for x in (1, 11, 21, 31, 191)] + [[1, 11], [11, 11]]
        return write_scenario(
            crs=CRS,
            duration=12,
            levels=[{"id": "ground", "walkable": make_rectangle(0, 0, 200, 20)}],
            exits=[{"id": "gate", "area": make_rectangle(100, 19, 102, 20)}],
            groups=[{"id": "sleepers", "positions": positions, "start_delay": 100}],
            hazards=[{"id": "flood", "catches": True, "arrival": arrival, **keys}],
        )

    return write


def list_catches(scenario):
    with run_reference(scenario, "--digests-only") as run:
        return list(run.read_caught()[["time", "x", "y"]].itertuples(index=False, name=None))


def list_creation_options(*options):
    return [argument for option in options for argument in ("-co", option)]


TILES = list_creation_options("TILED=YES", "BLOCKXSIZE=16", "BLOCKYSIZE=16")


@pytest.mark.parametrize(
    "options",
    [
        ["-ot", "Byte", *list_creation_options("BLOCKYSIZE=1", "COMPRESS=PACKBITS")],
        ["-ot", "Int16", *list_creation_options("COMPRESS=LZW", "PREDICTOR=2", "ENDIANNESS=BIG")],
        ["-ot", "UInt32", *TILES, *list_creation_options("COMPRESS=ZSTD", "BIGTIFF=YES")],
        ["-ot", "Float32", *TILES, *list_creation_options("COMPRESS=DEFLATE", "PREDICTOR=3")],
        ["-ot", "Float64", "-mo", "AREA_OR_POINT=Point"],
        ["-of", "COG", "-outsize", 2000, 200],
        ["-ot", "Float32", "-outsize", 200, 20, *TILES, *list_creation_options("SPARSE_OK=TRUE")],
        ["-scale", 0, 9, 10, 100, "-a_scale", 0.1, "-a_offset", -1],
    ],
)
def test_rasters_as_gdal_writes_them(write_raster, write_square, options):
    assert list_catches(write_square({"file": write_raster(*options).name})) == EXPECTED_CATCHES


@pytest.mark.parametrize("nodata", ["nan", "-3.40282e+38", "-9999"])
def test_nodata_of_floats(write_raster, write_square, nodata):
    source = write_raster()
    run_gdal("gdalwarp", "-ot", "Float32", "-dstnodata", nodata, source, source.with_name("float.TIFF"))
    assert list_catches(write_square({"file": "float.TIFF"})) == EXPECTED_CATCHES


def test_raster_with_its_first_row_in_the_south(write_raster, write_square):
    raster = write_raster("-a_ullr", 0, 0, 200, 20, pixels=PIXELS[::-1])
    assert list_catches(write_square({"file": raster.name})) == EXPECTED_CATCHES


def test_raster_in_degrees(write_raster, write_scenario):
    raster = write_raster("-a_srs", "EPSG:4326", "-a_ullr", -51.2, -29.998, -51.18, -30)
    scenario = write_scenario(
        crs="EPSG:4326",
        duration=12,
        levels=[{"id": "ground", "walkable": make_rectangle(-51.2, -30, -51.19, -29.998)}],
        exits=[{"id": "gate", "area": make_rectangle(-51.191, -30, -51.19, -29.999)}],
        groups=[
            {"id": "sleepers", "positions": [[-51.1985, -29.9995], [-51.1985, -29.9985]], "start_delay": 99}
        ],
        hazards=[{"id": "flood", "catches": True, "arrival": {"file": raster.name}}],
    )
    expected = [(1, -51.1985, -29.9995), (9, -51.1985, -29.9985)]
    assert list_catches(scenario) == [pytest.approx(catch, abs=3e-5) for catch in expected]


@pytest.mark.parametrize("name", ["times.geojson", "times.gpkg", "times.shp"])
def test_polygons_with_times(tmp_path, write_square, name):
    features = [
        make_feature([make_rectangle(x - 2, y - 2, x + 2, y + 2)], time_s=time + 0.25)
        for time, x, y in EXPECTED_CATCHES
    ]
    source = write_geojson(tmp_path / "source.geojson", *features, make_feature(time_s=None))
    assert (
        list_catches(write_square({"file": convert_features(source, name).name, "time": "TIME_S"}))
        == EXPECTED_CATCHES
    )


def read_error(scenario):
    result = call_throng("check", scenario)
    assert result.returncode == EXIT_BAD_INPUT
    assert len(result.stderr.splitlines()) == 1, result.stderr
    return result.stderr


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        (["-b", 1, "-b", 1], "it has 2 bands"),
        (["-a_srs", "EPSG:31982"], "the raster is in EPSG:31982"),
        (
            ["-a_srs", "+proj=tmerc +lon_0=-51 +ellps=GRS80"],
            "the raster is in a projection without an EPSG code",
        ),
        (["-a_srs", "EPSG:4326"], "the raster is in EPSG:4326"),
        (["-co", "PROFILE=BASELINE"], "it has no origin and pixel size"),
        (["-ot", "CInt16"], "are not supported"),
        (["-a_nodata", "none", "-a_offset", -1], "the value -1 in column 3 and row 1"),
        (["-mask", 1, "--config", "GDAL_TIFF_INTERNAL_MASK", "YES"], "it has a mask"),
    ],
)
def test_unusable_rasters_are_refused(write_raster, write_square, options, expected_error):
    assert expected_error in read_error(write_square({"file": write_raster(*options).name}))


@pytest.mark.parametrize("removed_size", [20, 500])
def test_truncated_raster_is_refused(write_raster, write_square, removed_size):
    raster = write_raster()
    raster.write_bytes(raster.read_bytes()[:-removed_size])
    assert "cannot read it as a TIFF" in read_error(write_square({"file": raster.name}))


def test_faulty_times_are_refused(tmp_path, write_square):
    square = [make_rectangle(0, 0, 9, 9)]
    write_geojson(
        tmp_path / "a.json", make_feature(square, start=1, end=2), make_feature(square, start="1 h")
    )
    assert "'time'" in read_error(write_square({"file": "a.json"}))
    assert "its attributes are ['end', 'start']" in read_error(write_square({"file": "a.json", "time": "s"}))
    assert "feature 2: expected a number of seconds" in read_error(
        write_square({"file": "a.json", "time": "start"})
    )
    assert "found no value" in read_error(write_square({"file": "a.json", "time": "end"}))


def test_hazard_outside_the_world_gets_a_warning(write_square):
    scenario = write_square({"area": make_rectangle(900, 0, 990, 9)}, blocks=True)
    assert "the hazard has no effect" in call_throng("check", scenario).stderr
    assert list_catches(scenario) == []


def test_limits(tmp_path, write_scenario, write_square):
    area = {"area": make_rectangle(0, 0, 20_000, 20_000)}
    assert "cell_size" in read_error(write_square(area, cell_size=0.9))
    assert "cell_size" in read_error(write_square(area, cell_size=101))
    hazards = [{"id": f"flood-{index}", "arrival": area} for index in range(17)]
    assert "16" in read_error(write_scenario(**make_street(*hazards)))
    scenario = json.loads(write_square(area, cell_size=1).read_text())
    scenario["roads"] = [{"id": "road", "line": [[0, 0], [20_000, 20_000]]}]
    assert "exceed the limit of 200000000 cells" in read_error(write_scenario(**scenario))
    options = list_creation_options("TILED=YES", "SPARSE_OK=TRUE")
    run_gdal("gdal_create", "-outsize", 20_000, 10_001, "-bands", 1, *options, tmp_path / "large.tif")
    assert "20000 by 10001 pixels exceed the limit" in read_error(write_square({"file": "large.tif"}))
