"""GeoPackages and shapefiles as the geometry of a scenario."""

import sqlite3
from contextlib import closing

import pytest
from gis_files import convert_features, make_feature, make_rectangle, write_geojson
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng

# A hall with a courtyard that holds an island with a pillar, and a feature without a geometry.
FEATURES = [
    make_feature(
        [make_rectangle(0, 0, 40, 30), make_rectangle(10, 5, 30, 25)],
        [make_rectangle(14, 9, 26, 21), make_rectangle(19, 14, 21, 16)],
    ),
    make_feature(),
    make_feature([make_rectangle(40, 10, 50, 20)]),
]


@pytest.fixture
def source(tmp_path):
    return write_geojson(tmp_path / "plan.geojson", *FEATURES)


@pytest.fixture
def write_hall(write_scenario):
    def write(file, crs="EPSG:32722", **keys):
        return write_scenario(
            crs=crs,
            levels=[{"id": "ground", "walkable": {"file": file.name, **keys}}],
            exits=[{"id": "east", "area": make_rectangle(49, 10, 50, 20)}],
            groups=[{"id": "guests", "positions": [[1, 1]]}],
        )

    return write


def read_error(scenario):
    result = call_throng("check", scenario)
    assert result.returncode == EXIT_BAD_INPUT
    assert len(result.stderr.splitlines()) == 1
    return result.stderr


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("plan.gpkg", ()),
        ("plan.GPKG", ("-dim", "XYZM")),
        ("plan.gpkg", ("-nlt", "MULTISURFACE", "-lco", "GEOMETRY_NAME=the geom", "-nln", 'a "layer"')),
        ("plan.shp", ()),
        ("plan.shp", ("-dim", "XYZ")),
    ],
)
def test_formats_give_the_same_world(source, write_hall, name, options):
    expected = run_throng("check", write_hall(source))
    assert "1,040" in expected or "1040" in expected
    assert run_throng("check", write_hall(convert_features(source, name, *options))) == expected


def test_layer_is_selected_by_name(source, write_hall):
    convert_features(source, "plan.gpkg", "-nln", "annex", "-where", "fid = 2")
    package = convert_features(source, "plan.gpkg", "-nln", "Ground", "-update")
    assert "expected the key 'layer'; its layers are ['Ground', 'annex']" in read_error(write_hall(package))
    assert "it has no layer 'roof'" in read_error(write_hall(package, layer="roof"))
    assert "only a GeoPackage" in read_error(write_hall(source, layer="ground"))
    assert run_throng("check", write_hall(package, layer="ground")) == run_throng("check", write_hall(source))


@pytest.mark.parametrize("name", ["plan.gpkg", "plan.shp"])
@pytest.mark.parametrize(
    ("file_crs", "scenario_crs", "expected_error"),
    [
        ("EPSG:31982", "EPSG:32722", "is in EPSG:31982, but the rest is in EPSG:32722"),
        ("EPSG:4674", "EPSG:32722", "the geometry declares degrees"),
        ("EPSG:3857", "EPSG:32722", "is in EPSG:3857"),
        ("EPSG:2263", None, "is not supported"),
        ("EPSG:4267", None, "is not supported"),
        ("EPSG:27700", "EPSG:27700", None),
        ("EPSG:2056", "EPSG:2056", None),
        ("EPSG:2154", "EPSG:2154", None),
        ("EPSG:31467", "EPSG:31468", "-t_srs EPSG:31468'"),
        ("EPSG:23032", "EPSG:25832", "-t_srs EPSG:25832'"),
        ("EPSG:27700", "EPSG:4326", "-t_srs EPSG:4326'"),
        ("+proj=tmerc +lon_0=-51 +ellps=GRS80", "EPSG:32722", "datum or parameters differ"),
        ("+proj=tmerc +lon_0=-51 +ellps=GRS80", None, None),
        ("None", "EPSG:32722", None),
    ],
)
def test_coordinate_system_is_checked(source, write_hall, name, file_crs, scenario_crs, expected_error):
    scenario = write_hall(convert_features(source, name, crs=file_crs), crs=scenario_crs)
    if expected_error is None:
        run_throng("check", scenario)
    else:
        assert expected_error in read_error(scenario)


@pytest.mark.parametrize("name", ["exit.gpkg", "exit.shp"])
def test_files_are_compared_without_the_scenarios_crs(source, write_scenario, name):
    exit_source = write_geojson(
        source.with_name("exit.geojson"), make_feature([make_rectangle(49, 10, 50, 20)])
    )
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": {"file": "plan.shp"}}],
        exits=[{"id": "east", "area": {"file": name}}],
        groups=[{"id": "guests", "positions": [[1, 1]]}],
    )
    convert_features(exit_source, name, crs="EPSG:31467")
    convert_features(source, "plan.shp", crs="EPSG:31467")
    run_throng("check", scenario)
    convert_features(source, "plan.shp", crs="EPSG:31468")
    assert "datum or parameters differ" in read_error(scenario)


@pytest.mark.parametrize(
    ("name", "damaged_name", "size", "expected_error"),
    [
        ("plan.gpkg", "plan.gpkg", None, "No such file"),
        ("plan.gpkg", "plan.gpkg", 5000, "cannot read it as a GeoPackage"),
        ("plan.shp", "plan.shx", None, "the .shx file beside it is missing"),
        ("plan.shp", "plan.shp", 50, "cannot read it as a shapefile"),
        ("plan.shp", "plan.shp", 200, "plan.shp: feature 1: "),
        ("plan.shp", "plan.dbf", 70, "cannot read row 1 of the .dbf"),
    ],
)
def test_damaged_file_is_refused(source, write_hall, name, damaged_name, size, expected_error):
    scenario = write_hall(convert_features(source, name))
    damaged = source.with_name(damaged_name)
    damaged.unlink() if size is None else damaged.write_bytes(damaged.read_bytes()[:size])
    assert expected_error in read_error(scenario)


def test_edits_in_the_log_of_an_open_geopackage_are_read(source, write_hall):
    package = convert_features(source, "plan.gpkg", "-lco", "SPATIAL_INDEX=NO")
    with closing(sqlite3.connect(package, isolation_level=None)) as editor:
        editor.execute("PRAGMA journal_mode=WAL")
        editor.execute("UPDATE plan SET geom = substr(geom, 1, 70) WHERE fid = 3")
        assert "feature 3: invalid WKB: truncated" in read_error(write_hall(package))


def test_arcs_are_refused(tmp_path, write_hall):
    table = tmp_path / "plan.csv"
    table.write_text('id,WKT\n1,"CURVEPOLYGON (CIRCULARSTRING (0 0, 50 0, 0 0))"\n')
    assert "CONVERT_TO_LINEAR" in read_error(write_hall(convert_features(table, "plan.gpkg")))
