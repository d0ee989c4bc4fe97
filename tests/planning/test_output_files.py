"""No command replaces an input, or leaves a temporary file."""

import json
import signal
import subprocess

import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng, make_command, run_throng, wait_until

SQUARE = "POLYGON ((0 0, 9 0, 9 9, 0 9, 0 0))"
INPUTS = {
    "scenario.yaml": b"duration: 10",
    "scenario.json": json.dumps({"levels": [{"id": "ground", "walkable": {"file": "plan"}}]}).encode(),
    "plan.geojson": json.dumps({"type": "Polygon", "coordinates": [[[0, 0], [9, 0], [9, 9]]]}).encode(),
    "plan.csv": f'WKT,name\n"{SQUARE}",hall\n'.encode(),
    "plan.txt": SQUARE.encode("utf-16"),
    "town.xml": b'<?xml version="1.0"?><osm version="0.6"></osm>',
    "comment.yaml": b"# Target: evacuation_time below 120 s\nduration: 10",
    "named.json": json.dumps({"name": "hall", "seed": 1, "levels": [], "start_time": 0}, indent=2).encode(),
    "event.geojson": b'{"type":"FeatureCollection","features":[\n{"properties":{"start_time":1}}]}',
    "people.csv": b"tick,time,x,y\n0,0,1,2\n",
    "page.html": b"<!DOCTYPE html>\n<p>evacuation_time</p>",
    "survey.sqlite": b"SQLite format 3\0CREATE TABLE answers (evacuation_time REAL)",
    "notes.txt": b"hall, seed 1; to do",
    "long-line.txt": b"a, seed 1;" * 10_000,
    "key.pem": b"-----BEGIN CERTIFICATE-----",
}


@pytest.mark.parametrize("name", INPUTS)
def test_inputs_are_not_replaced(baseline, tmp_path, name):
    path = tmp_path / name
    path.write_bytes(INPUTS[name])
    for command in [("report",), ("compare", baseline), ("export", "--format", "geojson")]:
        result = call_throng(*command, baseline, "--output", path)
        assert result.returncode == EXIT_BAD_INPUT
        assert name in result.stderr
    assert path.read_bytes() == INPUTS[name]


def test_files_of_a_cluster_are_not_replaced(baseline, tmp_path):
    (tmp_path / "cluster.json").write_text("{}")
    for name in ["cluster.json", "etcd/0/member/snap/db"]:
        assert call_throng("report", baseline, "--output", tmp_path / name).returncode == EXIT_BAD_INPUT
    run_throng("report", baseline, "--output", tmp_path / "report.html")


def test_an_output_directory_behind_an_absent_parent_must_be_empty(write_scenario, tmp_path):
    scenario = write_scenario(
        duration=1,
        levels=[{"id": "ground", "walkable": SQUARE}],
        exits=[{"id": "out", "area": "POLYGON ((0 0, 1 0, 1 1, 0 1, 0 0))"}],
        groups=[{"id": "visitor", "positions": [[5, 5]]}],
    )
    path = tmp_path / "project/world.bin"
    path.parent.mkdir()
    path.write_text("input")
    (tmp_path / "project/child").mkdir()
    (tmp_path / "link").symlink_to(tmp_path / "project/child")
    for name in ("absent/../project", "absent/../link/../../project", "project/child/.."):
        result = call_throng("reference", scenario, "--output", tmp_path / name)
        assert result.returncode == EXIT_BAD_INPUT
        assert "is not an empty directory" in result.stderr
        assert path.read_text() == "input"
    (tmp_path / "broken").symlink_to("absent/../project")
    result = call_throng("reference", scenario, "--output", tmp_path / "absent/../broken")
    assert (result.returncode, path.read_text()) == (EXIT_BAD_INPUT, "input")
    run_throng("reference", scenario, "--output", tmp_path / "absent/../run")
    run_throng("reference", scenario, "--output", tmp_path / "output/first/second/../..")
    assert run_throng("digest", tmp_path / "output") == run_throng("digest", tmp_path / "run")
    (tmp_path / "parent/child").mkdir(parents=True)
    (tmp_path / "parent/child/input").touch()
    result = call_throng("reference", scenario, "--output", tmp_path / "parent/child/..")
    assert (result.returncode, "is not an empty directory" in result.stderr) == (EXIT_BAD_INPUT, True)


def test_every_kind_of_output_can_be_replaced(baseline, stairs_closed, tmp_path):
    commands = [("export", "--to", 1, "--format", name) for name in ("csv", "geojson", "jupedsim")]
    for name in ("html", "json", "csv", "text"):
        commands += [("report", f"--{name}"), ("compare", stairs_closed, f"--{name}")]
    for command in [*commands, commands[0]]:
        run_throng(*command, baseline, "--output", tmp_path / "output")
    assert [path.name for path in tmp_path.iterdir()] == ["output"]


def test_a_text_report_can_be_replaced_whatever_its_ids(write_scenario, tmp_path):
    scenario = write_scenario(
        name="walkable: POINT (1 2)",
        levels=[{"id": "ground", "walkable": SQUARE}],
        exits=[{"id": "Assembly point (east)", "area": "POLYGON ((8 0, 9 0, 9 9, 8 9, 8 0))"}],
        groups=[{"id": "guest", "positions": [[6, 4]]}],
    )
    run_throng("reference", scenario, "--output", tmp_path / "run")
    for _ in range(2):
        run_throng("report", tmp_path / "run", "--output", tmp_path / "report.txt")
    assert "Assembly point (east)" in (tmp_path / "report.txt").read_text()


def test_a_study_keeps_its_directory_from_other_commands_until_it_is_killed(rooms, tmp_path):
    options = ("--close", "near", "--threads", 1, "--output", tmp_path)
    command = make_command("study", rooms, "--seeds", 100_000, *options)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("finished" in line for line in process.stderr)
            for name in ("study", "reference"):
                assert call_throng(name, rooms, *options).returncode == EXIT_BAD_INPUT
        finally:
            process.kill()
    run_throng("study", rooms, *options)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["study.csv", "study.html", "study.json"]


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_interrupted_export_leaves_only_the_earlier_file(baseline, tmp_path, stop_signal):
    path = tmp_path / "agents.sqlite"
    command = make_command("export", baseline, "--format", "jupedsim", "--output", path)
    earlier_output = run_throng("report", baseline, "--csv").encode()

    def interrupt_export():
        """False if the export ended before the signal."""
        path.write_bytes(earlier_output)
        with subprocess.Popen(
            command, preexec_fn=lambda: signal.signal(stop_signal, signal.SIG_DFL)
        ) as process:
            while process.poll() is None and not list(tmp_path.glob("*.tmp")):
                pass
            process.send_signal(stop_signal)
        return process.returncode == -stop_signal and path.read_bytes() == earlier_output

    wait_until(interrupt_export)
    assert list(tmp_path.iterdir()) == [path]


def test_a_text_report_without_densities_or_with_many_closures_can_be_replaced(rooms, tmp_path):
    events = [f"--{'open' if time % 2 else 'close'}=near@{time}" for time in range(600)]
    run_throng("reference", rooms, *events, "--digests-only", "--ticks", 9, "--output", tmp_path / "run")
    for command in [("report", tmp_path / "run"), ("compare", tmp_path / "run", tmp_path / "run")] * 2:
        run_throng(*command, "--output", tmp_path / "result.txt")
    assert (tmp_path / "result.txt").read_text().index("Measure") > 4096
