"""The guards and limits of the console's routes."""

import shutil
import signal
import subprocess

import pytest
from console_client import ConsoleClient
from throng_cli import (
    EXIT_BAD_INPUT,
    call_throng,
    make_command,
    run_throng,
    serve_runs,
    start_cluster,
    wait_until,
)

CLOSURE = {"events": [{"action": "close", "id": "near", "time": 5}]}
SQUARE = "POLYGON ((0 0, 9 0, 9 9, 0 9, 0 0))"


@pytest.fixture
def console(baseline, tmp_path):
    """Of the directory `runs`, which has one run."""
    shutil.copytree(baseline, tmp_path / "runs/baseline")
    with serve_runs(tmp_path / "runs") as url:
        yield ConsoleClient(url)


def test_requests_of_other_origins_change_nothing(console, rooms):
    (run_id,) = runs = console.list_runs()
    upload = console.upload_files({"rooms.yaml": rooms.read_bytes()})
    port = console.url.strip("/").rpartition(":")[2]
    rebound_host = f"rebound.example:{port}"
    for headers in [
        {"Origin": "http://other.example"},
        {"Origin": "null"},
        {"Origin": "http://127.0.0.1:1"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Sec-Fetch-Site": "same-site"},
        {"Host": rebound_host, "Origin": f"http://{rebound_host}", "Sec-Fetch-Site": "same-origin"},
    ]:
        for method, route, body in [
            ("GET", "status", None),
            ("GET", f"runs/{run_id}/report", None),
            ("POST", "uploads", {"files": [{"path": "a", "size": 1}]}),
            ("PUT", f"uploads/{upload}/0", b"a"),
            ("POST", "runs", {"upload": upload, "scenario": "rooms.yaml"}),
            ("POST", f"runs/{run_id}/variants", CLOSURE),
            ("POST", f"runs/{run_id}/cancel", None),
            ("POST", f"runs/{run_id}/resume", None),
            ("DELETE", f"runs/{run_id}", None),
            ("DELETE", "jobs/1", None),
        ]:
            assert console.send_request(method, route, body, headers)[0] == 403
    assert console.list_runs() == runs
    assert console.call_route("GET", "jobs") == []


def test_uploaded_scenario_cannot_name_other_files(console, rooms, tmp_path):
    (tmp_path / "outside.wkt").write_text(SQUARE)
    hall = f'levels: [{{id: hall, walkable: "{SQUARE}"}}]\nexits: [{{id: door, area: "{SQUARE}"}}]\n'
    hall += "groups: [{id: guest, positions: [[1, 1]]}]\n"
    templates = [
        (f"base: {{}}{rooms}", ""),
        (f"levels: [{{id: hall, walkable: {{file: {{}}{tmp_path}/outside.wkt}}}}]", ""),
        (f"levels: [{{id: hall, walkable: {{file: {{}}{tmp_path}/absent.gpkg}}}}]", ""),
        (hall + f"hazards: [{{id: fire, arrival: {{file: {{}}{tmp_path}/absent.tif}}}}]", ""),
        (
            hall
            + f"households: [{{id: homes, census: {{file: {{}}{tmp_path}/absent.csv, count: persons}}}}]",
            "",
        ),
        (hall + f"variants: [{{id: other, patch: {{file: {{}}{rooms}}}}}]", "other"),
    ]
    for template, variant in templates:
        for prefix in ["", "site/" + "../" * 20 + "."]:
            files = {"plan.yaml": template.replace("{}", prefix).encode(), "site/empty": b""}
            assert "outside the uploaded files" in console.submit_scenario(files, variant=variant)["error"]
    files = {"plan.yaml": b"base: site/base.yaml", "site/base.yaml": f"base: {rooms}".encode()}
    assert "site/base.yaml:1: cannot read" in console.submit_scenario(files)["error"]
    assert [path.name for path in (tmp_path / "runs").iterdir()] == ["baseline"]


def test_upload_is_refused_before_its_files_are_sent(console):
    for paths, size, message in [
        *(
            ([path], 1, "inside the upload")
            for path in ["../a", "/a", "a/../../b", "a/", "", ".", "a\0b", "a" * 256]
        ),
        (["a/" * 600 + "a"], 1, "longer than 1024 bytes"),
        (["a", "a"], 1, "two files"),
        (["a/b", "a.txt", "a"], 1, "both a file and a directory"),
        ([], 1, "from 1 to 1000"),
        ([str(index) for index in range(1001)], 1, "from 1 to 1000"),
        (["a"], 2**30 + 1, "the limit of a file"),
        (["a"], -1, "the limit of a file"),
        (list("abcde"), 2**30, "the limit of an upload"),
    ]:
        status, result = console.send_request(
            "POST", "uploads", {"files": [{"path": path, "size": size} for path in paths]}
        )
        assert status == 400
        assert message in result["error"]


def test_submission_needs_the_announced_files(console):
    files = [{"path": path, "size": 3} for path in ("long.yaml", "short.yaml")]
    upload = console.call_route("POST", "uploads", {"files": files})["upload"]
    assert console.send_request("PUT", f"uploads/{upload}/0", b"four")[0] == 413
    assert console.send_request("PUT", f"uploads/{upload}/1", b"a")[0] == 400
    assert console.send_request("PUT", f"uploads/{upload}/2", b"abc")[0] == 400
    for scenario, message in [
        ("long.yaml", "has not been uploaded"),
        ("../other.yaml", "not a file of the upload"),
    ]:
        assert (
            message
            in console.send_request("POST", "runs", {"upload": upload, "scenario": scenario})[1]["error"]
        )


def test_values_are_never_options_or_paths(console, rooms, tmp_path):
    (run_id,) = console.list_runs()
    job = console.submit_scenario(
        {"--help": rooms.read_bytes()}, name="--output=../x", seed="18446744073709551615"
    )
    assert console.wait_for_state(job["run"], "finished")["location"] == str(tmp_path / "runs/output=..-x")
    assert console.call_route("GET", f"runs/{job['run']}")["seed"] == "18446744073709551615"
    job = console.run_job(f"runs/{run_id}/variants", {**CLOSURE, "name": "baseline"})
    assert console.wait_for_state(job["run"], "finished")["name"] == "baseline-2"
    for event, message in [({"id": "--help"}, "'--help'"), ({"time": -1}, "the time must be from 0")]:
        assert (
            message
            in console.run_job(f"runs/{run_id}/variants", {"events": [CLOSURE["events"][0] | event]})["error"]
        )
    for body in [
        {"events": []},
        {"events": CLOSURE["events"] * 1001},
        {**CLOSURE, "name": "a" * 201},
        {**CLOSURE, "name": "a\n"},
        [],
    ]:
        assert console.send_request("POST", f"runs/{run_id}/variants", body)[0] == 400
    for other_id in ["baseline", "..", "%2e%2e%2fruns", "a"]:
        assert console.send_request("DELETE", f"runs/{other_id}")[0] == 400
    assert len(list((tmp_path / "runs").iterdir())) == 3


def test_id_of_a_replaced_directory_deletes_nothing(console, stairs_closed, tmp_path):
    (run_id,) = console.list_runs()
    (tmp_path / "runs/baseline").rename(tmp_path / "moved")
    shutil.copytree(stairs_closed, tmp_path / "runs/baseline")
    assert console.send_request("DELETE", f"runs/{run_id}")[0] == 400
    assert len(console.list_runs()) == 1


def test_report_is_that_of_the_command(console, tmp_path):
    (run_id,) = console.list_runs()
    run = tmp_path / "runs/baseline"
    assert console.call_route("GET", f"runs/{run_id}/report") == run_throng("report", run, "--html")
    comparison = console.call_route("GET", f"runs/{run_id}/comparison/{run_id}?format=csv")
    assert comparison.splitlines() == run_throng("compare", run, run, "--csv").splitlines()


def test_running_run_has_an_expected_end_and_can_be_forked(console, write_scenario, tmp_path):
    # The group, a fifth of the agents, leaves at once; then two agents leave per second.
    scenario = write_scenario(
        levels=[{"id": "hall", "walkable": SQUARE}],
        exits=[{"id": "near", "area": SQUARE}],
        groups=[{"id": "early", "area": SQUARE, "count": 100}],
        sources=[{"id": "late", "area": SQUARE, "count": 400, "start": 0, "end": 200}],
    )
    command = make_command("run", scenario, "--rate", 10, "--threads", 1, "--output", tmp_path / "runs/paced")
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: [run["state"] for run in console.list_runs().values()] == ["running", "finished"]
            )
            run_id = next(iter(console.list_runs()))
            end = wait_until(lambda: console.call_route("GET", f"runs/{run_id}").get("expected_end"))
            assert end["remaining_seconds"] > 0
            job = console.run_job(
                f"runs/{run_id}/variants", {"events": [{"action": "close", "id": "near", "time": 199}]}
            )
            variant = console.wait_for_state(job["run"], "finished")
        finally:
            process.terminate()
    run_throng(
        "reference", scenario, "--close", "near@199", "--threads", 1, "--output", tmp_path / "expected"
    )
    assert run_throng("digest", variant["location"]) == run_throng("digest", tmp_path / "expected")


def test_signal_removes_the_uploads(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with subprocess.Popen(make_command("view", tmp_path), stdout=subprocess.PIPE, text=True) as server:
        try:
            ConsoleClient(server.stdout.readline().strip()).upload_files({"plan.yaml": b"name: plan"})
            assert [path.name for path in tmp_path.glob("*/*")] == ["plan.yaml"]
        finally:
            server.terminate()
    assert server.returncode == -signal.SIGTERM
    assert list(tmp_path.iterdir()) == []


def test_location_without_runs_is_refused(baseline, tmp_path):
    (shutil.copytree(baseline, tmp_path / "damaged") / "run.json").unlink()
    for name in ("absent", "damaged"):
        result = call_throng("view", tmp_path / name)
        assert result.returncode == EXIT_BAD_INPUT
        assert "no run.json" in result.stderr


def test_fork_needs_a_tick_only_for_events_without_a_time(baseline, stairs_closed, tmp_path):
    result = call_throng("fork", baseline, "--close", "stairs", "--output", tmp_path / "fork")
    assert result.returncode == EXIT_BAD_INPUT
    assert "--tick is required" in result.stderr
    run_throng("fork", baseline, "--close", "stairs@1", "--threads", 1, "--output", tmp_path / "fork")
    assert run_throng("digest", tmp_path / "fork") == run_throng("digest", stairs_closed)


def test_variant_of_a_queued_run_is_a_whole_run(rooms, stairs_closed, tmp_path):
    with (
        start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster,
        serve_runs(cluster.directory) as url,
    ):
        parent_id = cluster.submit_run(rooms, "--min-nodes", 9).rpartition("/")[2]
        console = ConsoleClient(url)
        job = console.run_job(
            f"runs/{parent_id}/variants", {"events": [{"action": "close", "id": "stairs", "time": 1}]}
        )
        variant = console.wait_for_state(job["run"], "finished")
        assert run_throng("digest", variant["location"]) == run_throng("digest", stairs_closed)
