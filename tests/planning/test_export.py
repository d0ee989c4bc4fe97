import csv
import json
import os
import re
import subprocess

import pedpy
import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng, make_command, run_throng


def test_pedpy_measures_the_flow_that_the_report_gives(baseline, tmp_path):
    path = tmp_path / "ground.sqlite"
    run_throng("export", baseline, "--format", "jupedsim", "--level", "ground", "--output", path)
    trajectories = pedpy.load_trajectory_from_jupedsim_sqlite(trajectory_file=path)
    walkable_area = pedpy.load_walkable_area_from_jupedsim_sqlite(trajectory_file=path)
    assert walkable_area.area == pytest.approx(202)
    assert pedpy.is_trajectory_valid(traj_data=trajectories, walkable_area=walkable_area)

    line = pedpy.MeasurementLine([(10.5, 4), (10.5, 6)])
    _, crossings = pedpy.compute_n_t(traj_data=trajectories, measurement_line=line)
    times = crossings.frame / trajectories.frame_rate
    door = json.loads(run_throng("report", baseline, "--json"))["doors"]["<b>door</b>"]
    assert len(times) == door["count"] == 160
    assert times.min() == pytest.approx(door["first_time"], abs=0.11)
    assert times.max() == pytest.approx(door["last_time"], abs=0.11)
    assert (len(times) - 1) / (times.max() - times.min()) == pytest.approx(door["flow"], rel=0.01)


@pytest.mark.parametrize("other_elevation", [0, 9])
def test_level_includes_its_flat_connectors(tmp_path, other_elevation):
    # Imported stairs are flat, and fill a gap in their level.
    rooms = "MULTIPOLYGON (((0 0, 5 0, 5 4, 0 4)), ((8 0, 13 0, 13 4, 8 4)))"
    ends = [{"level": "ground", "edge": [[x, 1], [x, 3]]} for x in (5, 8)]
    scenario = {
        "levels": [
            {"id": "ground", "walkable": rooms},
            {"id": "annex", "elevation": other_elevation, "walkable": "POLYGON ((0 9, 13 9, 13 13, 0 13))"},
        ],
        "connectors": [{"id": "steps", "from": ends[0], "to": ends[1]}],
        "exits": [
            {"id": f"{level}-exit", "level": level, "area": "POLYGON ((12 0, 13 0, 13 13, 12 13))"}
            for level in ("ground", "annex")
        ],
        "groups": [
            {"id": "walker", "level": "ground", "positions": [[1, 2]]},
            {"id": "neighbor", "level": "annex", "positions": [[1, 11]]},
        ],
    }
    (tmp_path / "steps.json").write_text(json.dumps(scenario))
    run_throng("reference", tmp_path / "steps.json", "--output", tmp_path / "run")
    path = tmp_path / "ground.sqlite"
    run_throng("export", tmp_path / "run", "--format", "jupedsim", "--level", "ground", "--output", path)
    trajectories = pedpy.load_trajectory_from_jupedsim_sqlite(trajectory_file=path)
    walkable_area = pedpy.load_walkable_area_from_jupedsim_sqlite(trajectory_file=path)
    assert walkable_area.area == pytest.approx(46)
    assert pedpy.is_trajectory_valid(traj_data=trajectories, walkable_area=walkable_area)
    assert trajectories.data["x"].max() > 11
    assert list(trajectories.data["frame"]) == list(range(len(trajectories.data)))


@pytest.mark.parametrize("command", [("report", "--csv"), ("export", "--format", "csv", "--to", 0)])
def test_output_through_a_symbolic_link_replaces_its_target(baseline, tmp_path, command):
    target, link = tmp_path / "target.csv", tmp_path / "link.csv"
    run_throng("report", baseline, "--html", "--output", target)
    link.symlink_to(target)
    run_throng(*command, baseline, "--output", link)
    assert link.is_symlink()
    assert "guests" in target.read_text()
    assert "<!DOCTYPE" not in target.read_text()
    link.unlink()
    link.symlink_to(baseline / "run.json")
    assert call_throng(*command, baseline, "--output", link).returncode == EXIT_BAD_INPUT


@pytest.mark.parametrize("output", ["-", "/dev/stdout"])
def test_standard_output_is_refused_and_keeps_its_contents(baseline, tmp_path, output):
    path = tmp_path / "all.csv"
    path.write_text("earlier")
    command = make_command("export", baseline, "--format", "csv", "--output", output)
    with path.open("a") as stream:
        assert subprocess.run(command, stdout=stream, cwd=tmp_path, check=False).returncode == EXIT_BAD_INPUT
    assert path.read_text() == "earlier"


def test_csv_has_the_rows_of_read_for_the_selected_ticks(baseline, tmp_path):
    box = "--box=2,0,0,9,8,1"
    path = tmp_path / "agents.csv"
    run_throng(
        "export", baseline, "--format", "csv", box, "--from", 5, "--to", 30, "--every", 12, "--output", path
    )
    expected = ["tick,time,id,kind,x,y,z,vx,vy,group"]
    for tick in (5, 17, 29):
        rows = run_throng("read", baseline, "--tick", tick, box).splitlines()[1:]
        expected += [f"{tick},{tick / 10},{row}" for row in rows]
    assert path.read_text().splitlines() == expected
    assert {row["group"] for row in csv.DictReader(expected)} == {"'=guests, all"}


def test_geojson_has_a_line_for_each_agent(baseline, tmp_path):
    path = tmp_path / "gallery.geojson"
    run_throng("export", baseline, "--format", "geojson", "--level", "gallery", "--output", path)
    features = sorted(
        json.loads(path.read_text())["features"], key=lambda feature: feature["properties"]["id"]
    )
    assert [feature["geometry"]["coordinates"][0] for feature in features] == [
        [1, 1, 5],
        [2, 2, 5],
        [3, 3, 5],
    ]
    for feature in features:
        assert len(feature["geometry"]["coordinates"]) == round(feature["properties"]["end_time"] * 10) + 1


@pytest.mark.parametrize(
    "options", [("--level", "roof"), ("--from", 9, "--to", 3), ("--to", 99999), ("--every", 0)]
)
def test_bad_export_keeps_the_existing_file(baseline, tmp_path, options):
    path = tmp_path / "agents.csv"
    path.write_text("earlier")
    assert (
        call_throng("export", baseline, "--format", "csv", "--output", path, *options).returncode
        == EXIT_BAD_INPUT
    )
    assert path.read_text() == "earlier"
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
def test_geojson_export_of_one_tick_counts_the_properties_of_each_feature(baseline, tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32k", "tmpfs", tmp_path], check=True)
    try:
        result = call_throng("export", baseline, "--format", "geojson", "--to", 0, "--output", tmp_path / "a")
        assert "half of the free space" in result.stderr
    finally:
        subprocess.run(["umount", tmp_path], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
@pytest.mark.parametrize("file_format", ["csv", "geojson", "jupedsim"])
def test_export_takes_at_most_half_of_the_free_space(baseline, tmp_path, file_format):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", tmp_path], check=True)
    try:
        arguments = ("export", baseline, "--format", file_format, "--output", tmp_path / "new/trajectories")
        for selection in ((), ("--level", "ground")):
            result = call_throng(*arguments, *selection)
            assert result.returncode == EXIT_BAD_INPUT
            assert "half of the free space" in result.stderr
            assert not any(path.is_file() for path in tmp_path.rglob("*"))
        first_excess_tick = int(re.search(r"by tick (\d+)", result.stderr)[1])
        run_throng(*arguments, *selection, "--to", first_excess_tick - 1)
        assert 2**18 < (tmp_path / "new/trajectories").stat().st_size <= 2**20
    finally:
        subprocess.run(["umount", tmp_path], check=True)


def check_pedpy_file(run, path, *options):
    """Exports `run`, and returns the walkable area and the trajectories, which must be valid."""
    run_throng("export", run, "--format", "jupedsim", "--output", path, *options)
    trajectories = pedpy.load_trajectory_from_jupedsim_sqlite(trajectory_file=path)
    walkable_area = pedpy.load_walkable_area_from_jupedsim_sqlite(trajectory_file=path)
    assert pedpy.is_trajectory_valid(traj_data=trajectories, walkable_area=walkable_area)
    return walkable_area, trajectories.data


def format_square(x, y, size):
    return f"({x} {y}, {x + size} {y}, {x + size} {y + size}, {x} {y + size})"


def test_pedpy_loads_a_level_of_several_parts(tmp_path):
    # A neighbor behind a wall, a room that touches at a corner, a distant one, and an island in a courtyard.
    squares = [(0, 0, 10), (10.2, 0, 10), (-4, -4, 4), (50, 70, 4), (4, 4, 2)]
    parts = [f"({format_square(*square)})" for square in squares]
    parts[0] = f"({format_square(0, 0, 10)}, {format_square(3, 3, 4)})"
    scenario = {
        "levels": [{"id": "ground", "walkable": f"MULTIPOLYGON ({', '.join(parts)})"}],
        "exits": [
            {"id": f"exit-{index}", "area": f"POLYGON ({format_square(x, y, 1)})"}
            for index, (x, y, _) in enumerate(squares)
        ],
        "groups": [
            {"id": "walkers", "positions": [[x + size - 0.5, y + size - 0.5] for x, y, size in squares]}
        ],
    }
    (tmp_path / "parts.json").write_text(json.dumps(scenario))
    run_throng("reference", tmp_path / "parts.json", "--output", tmp_path / "run")
    walkable_area, data = check_pedpy_file(tmp_path / "run", tmp_path / "parts.sqlite")
    assert 220 < walkable_area.area < 220.5
    digests = csv.DictReader(run_throng("digest", tmp_path / "run").splitlines())
    assert len(data) == sum(int(row["agent_count"]) for row in digests)


@pytest.mark.parametrize(("level", "area"), [("upper", 40), ("lower", 40), (None, 100)])
def test_pedpy_accepts_the_ends_of_a_gentle_ramp(tmp_path, level, area):
    # The first 50 mm of this ramp round to the elevation of its level.
    ends = [{"level": name, "edge": [[x, 1], [x, 3]]} for name, x in (("upper", 10), ("lower", 20))]
    scenario = {
        "levels": [
            {"id": "upper", "elevation": 0.1, "walkable": "POLYGON ((0 0, 10 0, 10 4, 0 4))"},
            {"id": "lower", "walkable": "POLYGON ((20 0, 30 0, 30 4, 20 4))"},
        ],
        "connectors": [{"id": "ramp", "kind": "ramp", "from": ends[0], "to": ends[1]}],
        "exits": [{"id": "east", "level": "lower", "area": "POLYGON ((29 0, 30 0, 30 4, 29 4))"}],
        "groups": [
            {"id": "walkers", "level": "upper", "area": "POLYGON ((0 0, 9 0, 9 4, 0 4))", "count": 30}
        ],
    }
    (tmp_path / "ramp.json").write_text(json.dumps(scenario))
    run_throng("reference", tmp_path / "ramp.json", "--output", tmp_path / "run")
    walkable_area, data = check_pedpy_file(
        tmp_path / "run", tmp_path / "ramp.sqlite", *(["--level", level] if level else [])
    )
    assert walkable_area.area == pytest.approx(area)
    assert data["id"].nunique() == 30


def test_level_excludes_a_ramp_at_its_elevation(write_scenario, tmp_path):
    def make_level(name, elevation, x):
        return {
            "id": name,
            "elevation": elevation,
            "walkable": f"POLYGON (({x} 0, {x + 5} 0, {x + 5} 4, {x} 4))",
        }

    ends = [{"level": level, "edge": [[x, 1], [x, 3]]} for level, x in (("low", 5), ("high", 45))]
    scenario = write_scenario(
        levels=[make_level("low", 0, 0), make_level("middle", 0.05, 100), make_level("high", 0.1, 45)],
        connectors=[{"id": "ramp", "kind": "ramp", "from": ends[0], "to": ends[1]}],
        exits=[{"id": "end", "level": "high", "area": "POLYGON ((49 0, 50 0, 50 4, 49 4))"}],
        groups=[{"id": "walker", "level": "low", "positions": [[1, 2]]}],
    )
    run_throng("reference", scenario, "--output", tmp_path / "run")

    def export_x(level):
        path = tmp_path / f"{level}.csv"
        run_throng("export", tmp_path / "run", "--format", "csv", "--level", level, "--output", path)
        return [float(row["x"]) for row in csv.DictReader(path.read_text().splitlines())]

    assert export_x("middle") == []
    assert 4.5 < max(export_x("low")) <= 5


@pytest.mark.parametrize(
    ("options", "cause"),
    [(("--from", 45, "--every", 50), "no multiple"), (("--box=90,90,0,91,91,1",), "no pedestrian")],
)
def test_jupedsim_export_refuses_what_its_reader_would_misread(baseline, tmp_path, options, cause):
    result = call_throng(
        "export", baseline, "--format", "jupedsim", *options, "--output", tmp_path / "a.sqlite"
    )
    assert result.returncode == EXIT_BAD_INPUT
    assert cause in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_each_geojson_feature_has_its_own_id(baseline, tmp_path):
    run_throng("export", baseline, "--format", "geojson", "--to", 1, "--output", tmp_path / "agents.geojson")
    features = json.loads((tmp_path / "agents.geojson").read_text())["features"]
    assert [feature["id"] for feature in features] == list(range(163))


def test_geojson_names_the_projection_of_the_scenario(rooms, tmp_path):
    (tmp_path / "rooms.yaml").write_text(rooms.read_text() + "crs: EPSG:25832\n")
    run_throng("reference", tmp_path / "rooms.yaml", "--ticks", 1, "--output", tmp_path / "run")
    for _ in range(2):
        run_throng("export", tmp_path / "run", "--format", "geojson", "--output", tmp_path / "agents.geojson")
    crs = json.loads((tmp_path / "agents.geojson").read_text())["crs"]
    assert crs == {"type": "name", "properties": {"name": "urn:ogc:def:crs:EPSG::25832"}}


def test_vehicles_outside_all_walkable_areas_belong_to_the_level_of_their_road(write_scenario, tmp_path):
    offsets = {"south": 0, "north": 30}
    areas = {level: f"POLYGON ((0 {y}, 9 {y}, 9 {y + 5}, 0 {y + 5}))" for level, y in offsets.items()}
    lines = {level: [[0, y + 14], [100, y + 14]] for level, y in offsets.items()}
    scenario = write_scenario(
        levels=[{"id": level, "walkable": area} for level, area in areas.items()],
        exits=[{"id": "out", "level": "south", "area": areas["south"]}],
        roads=[{"id": f"{level}-road", "level": level, "line": line} for level, line in lines.items()],
        vehicles=[
            {"id": f"{level}-cars", "count": 3, "from": start, "to": end, "end": 10}
            for level, (start, end) in lines.items()
        ],
    )
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "run")

    def export_rows(name, *options):
        path = tmp_path / f"{name}.csv"
        run_throng("export", tmp_path / "run", "--format", "csv", *options, "--output", path)
        return path.read_text().splitlines()[1:]

    all_rows = export_rows("all")
    for level in offsets:
        assert (
            export_rows(level, "--level", level) == [row for row in all_rows if f"{level}-cars" in row] != []
        )
