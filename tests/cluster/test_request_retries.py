"""Operators' commands against a leader that answers 503 at first, as it does after an election."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng


class LeaderHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_json(200, {"is_leader": True})

    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_json(*self.server.responses.pop(0))

    def send_json(self, status, body):
        content = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


@pytest.mark.parametrize("arguments", [["drain", "--node", 0], ["recover"]], ids=["drain", "recover"])
def test_a_command_repeats_its_request_after_status_503(arguments):
    with ThreadingHTTPServer(("127.0.0.1", 0), LeaderHandler) as server:
        server.responses = [(503, {"error": "transient"}), (400, {"error": "final answer"})]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        result = call_throng("cluster", *arguments, "--cluster", f"http://127.0.0.1:{server.server_port}")
        server.shutdown()
    assert result.returncode == EXIT_BAD_INPUT
    assert "final answer" in result.stderr
