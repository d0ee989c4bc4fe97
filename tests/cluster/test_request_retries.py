"""Requests that operators' commands repeat, against a mock of the leader."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng

NODE_COUNTERS = ("available_disk_bytes", "region_count", "computed_tick_count", "durable_tick_count")
STATUS = {
    "is_leader": True,
    "is_confirmed": True,
    "is_audit_pending": False,
    "unlisted_run_count": 0,
    "under_replicated_record_count": 0,
    "removal_blockers": [],
    "awaited_nodes": [],
    "drained_nodes": [],
    "runs": [],
    "nodes": [
        {"id": node, "host": str(node), "address": "", "state": state} | dict.fromkeys(NODE_COUNTERS, 0)
        for node, state in enumerate(["unreachable", "live", "live"])
    ],
}


class LeaderHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_json(200, STATUS | {"leader_url": self.server.url})

    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_json(*self.server.responses.pop(0))

    def send_json(self, status, body):
        content = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


def call_cluster_command(arguments, responses):
    """The leader answers the command's POST requests with `responses`, in turn."""
    with ThreadingHTTPServer(("127.0.0.1", 0), LeaderHandler) as server:
        server.responses = responses
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        result = call_throng("cluster", *arguments, "--cluster", server.url)
        server.shutdown()
    return result


@pytest.mark.parametrize("arguments", [["drain", "--node", 0], ["recover"]], ids=["drain", "recover"])
def test_a_command_repeats_its_request_after_status_503(arguments):
    result = call_cluster_command(
        arguments, [(503, {"error": "transient"}), (400, {"error": "final answer"})]
    )
    assert result.returncode == EXIT_BAD_INPUT
    assert "final answer" in result.stderr


def test_the_status_of_an_earlier_release_gets_an_explanation(monkeypatch):
    monkeypatch.delitem(STATUS, "unlisted_run_count")
    result = call_cluster_command(["list"], [])
    assert result.returncode == 1
    assert "if an earlier release runs there" in result.stderr
