"""What a cluster does with unusual submissions."""

import hashlib
import json
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from throng_cli import run_throng, start_cluster, wait_until


@pytest.fixture
def small_cluster(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        yield cluster


def send_request(url, body=None, method=None):
    """Returns the status and the JSON of the response."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    try:
        with opener.open(urllib.request.Request(url, data, method=method), timeout=120) as response:
            return response.status, json.loads(response.read() or "null")
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def test_numbers_out_of_range_are_refused(small_cluster, scenario):
    run = small_cluster.submit_run(scenario, "--ticks", 9, "--wait")
    definition = send_request(f"{run}/definition")[1]
    changes = [{"last_tick": value} for value in (2**32 + 7, -5, 7.5, "7")]
    changes += [{"seed": value} for value in (2**64, -1)]
    changes += [
        {"events": [{"tick": 1, "closable": 0, "is_close": True} | {key: 2**32}]}
        for key in ("tick", "closable")
    ]
    requests = [{"definition": definition | change} for change in changes]
    requests += [{"definition": definition, "options": {"split_threshold": value}} for value in (-1, 1.5)]
    requests += [{"definition": definition, "options": {"priority": -1}}]
    requests += [{"definition": definition, "fork": {"tick": 2**32 + 1, "ancestors": [run[-16:]]}}]
    for request in requests:
        status, answer = send_request(f"{small_cluster.find_leader()['url']}/runs", request)
        assert (status, "expected an integer" in answer.get("error", "")) == (400, True), request
    request = {"definition": definition | {"last_tick": 7.0, "seed": 2**64 - 1}}
    assert send_request(f"{small_cluster.find_leader()['url']}/runs", request)[0] == 200


def test_a_world_file_enters_a_cluster_only_under_its_sha256(small_cluster, scenario, tmp_path):
    url = small_cluster.find_leader()["url"]
    run = small_cluster.submit_run(scenario, "--ticks", 9, "--wait")
    run_throng("cluster", "download", run, "--output", tmp_path / "run")
    definition = send_request(f"{run}/definition")[1]
    assert (
        definition["world_hash"] == hashlib.sha256((tmp_path / "run/world.bin").read_bytes()).hexdigest()[:32]
    )

    # An earlier release named this file by its XXH3, for which anybody can construct another file.
    earlier_run = Path(__file__).parents[1] / "data/stored-run-v3"
    world = (earlier_run / "world.bin").read_bytes()
    earlier_definition = json.loads((earlier_run / "run.json").read_text())["definition"]
    status, answer = send_request(f"{url}/worlds/{earlier_definition['world_hash']}", world, "PUT")
    assert (status, "SHA-256" in answer.get("error", "")) == (400, True)

    for request, message in [
        ({"definition": definition}, "only for a run of an earlier release"),
        ({"definition": earlier_definition, "options": {"is_uploaded": True}}, "the definition's world_hash"),
    ]:
        status, answer = send_request(f"{url}/runs", request | {"world_file_hash": definition["world_hash"]})
        assert (status, message in answer.get("error", "")) == (400, True), answer


def test_a_world_file_expires_unless_a_run_names_it(small_cluster, scenario):
    def find_files(pattern):
        return list(small_cluster.directory.glob(f"worlds/{pattern}"))

    run = small_cluster.submit_run(scenario, "--ticks", 1, "--wait")
    wait_until(lambda: not find_files("*.throng-unclaimed"))
    name = hashlib.sha256(b"unused").hexdigest()[:32]
    assert send_request(f"{small_cluster.find_leader()['url']}/worlds/{name}", b"unused", "PUT")[0] == 200
    (marker,) = find_files(f"{name}.throng-unclaimed")
    # The time of the upload.
    marker.write_text("0")
    wait_until(lambda: not find_files(f"{name}.*"))
    assert find_files(send_request(f"{run}/definition")[1]["world_hash"] + ".bin")


def test_an_urgent_run_and_an_urgent_fork_go_first(small_cluster, scenario):
    def submit_paced_run(*options):
        return small_cluster.submit_run(scenario, "--rate", 0.1, *options)

    first = submit_paced_run()
    small_cluster.wait_for_ticks(first, 1)
    urgent = submit_paced_run("--priority", 1)
    small_cluster.wait_for_ticks(urgent, 1)
    fork = run_throng("fork", first, "--tick", 0, "--close", "north", "--priority", 2, "--wait").strip()
    statuses = [small_cluster.get_run_status(run) for run in (first, urgent, fork)]
    assert [(status["priority"], status["state"]) for status in statuses] == [
        (0, "running"),
        (1, "running"),
        (2, "finished"),
    ]
    assert statuses[0]["waiting_reason"] == "nodes that other runs use"


def test_no_option_skips_the_checks_of_a_fork(small_cluster, scenario):
    definition = send_request(f"{small_cluster.submit_run(scenario, '--ticks', 9, '--wait')}/definition")[1]
    fork = {"tick": 1, "ancestors": ["00000000000000aa"]}
    request = {"definition": definition, "fork": fork, "options": {"has_run_directory": True}}
    assert send_request(f"{small_cluster.find_leader()['url']}/runs", request)[0] == 400


def test_a_large_body_gets_its_status(small_cluster):
    url = small_cluster.find_leader()["url"]
    assert send_request(f"{url}/runs", {"name": "x" * (30 << 20)})[0] == 413


def test_labels_reach_a_terminal_as_text(small_cluster, scenario):
    small_cluster.submit_run(scenario, "--ticks", 1, "--name", "drill\x1b[2J \u00a0", "--owner", "\u009b2J\r")
    listing = run_throng("cluster", "list", "--cluster", small_cluster.url)
    assert ',drill\\x1b[2J \u00a0,"\\x9b2J\\x0d",' in listing
