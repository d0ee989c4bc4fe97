"""What the clients report after a lost response, and for a run that is not or never finished."""

import contextlib
import http.client
import json
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import throng
from throng_cli import EXIT_BAD_INPUT, EXIT_UNAVAILABLE, call_throng, run_throng


class ProxyHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with contextlib.closing(http.client.HTTPConnection(self.server.leader_address)) as connection:
            connection.request(
                self.command, self.path, body, {"Content-Type": self.headers.get_content_type()}
            )
            response = connection.getresponse()
            content = self.server.edit_body(f"{self.command} {self.path}", response.read())
        if content is None:
            return
        self.send_response(response.status)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815


@contextlib.contextmanager
def start_proxy(cluster, edit_body):
    """Yields its URL. edit_body("METHOD PATH", body) returns the leader's body, or None to lose it."""
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.leader_address = urllib.parse.urlsplit(cluster.get_status()["leader_url"]).netloc
        server.edit_body = edit_body
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def make_response_dropper(patterns):
    """An `edit_body` that loses the response to a request with the first of `patterns`, and removes that."""

    def edit_body(request, body):
        if not patterns or patterns[0] not in request:
            return body
        patterns.pop(0)
        return None

    return edit_body


@pytest.mark.parametrize("pattern", ["/frames/", "/history"])
def test_an_upload_survives_a_lost_response(cluster, scenario, tmp_path, pattern):
    run_throng("run", scenario, "--nodes", 2, "--threads", 1, "--output", tmp_path / "run", "--ticks", 200)
    # The last batch of an unfinished run, like any earlier one, leaves the run queued.
    (tmp_path / "run/finished").unlink()
    (tmp_path / "run/committed/201").rename(tmp_path / "run/committed/150")
    patterns = [pattern]
    with start_proxy(cluster, make_response_dropper(patterns)) as url:
        run = run_throng("cluster", "upload", tmp_path / "run", "--cluster", url).strip()
    assert patterns == []
    run = run.replace(url, cluster.url)
    assert cluster.get_run_status(run)["state"] == "cancelled"
    assert run_throng("digest", run) == run_throng("digest", tmp_path / "run")


def test_an_upload_sends_ticks_again_that_have_lost_both_copies(cluster, scenario, tmp_path):
    run_throng("run", scenario, "--nodes", 2, "--threads", 1, "--output", tmp_path / "run", "--ticks", 200)
    (tmp_path / "run/finished").unlink()
    (tmp_path / "run/committed/201").rename(tmp_path / "run/committed/150")
    commit_requests = []

    def destroy_first_commit(request, body):
        if request.endswith("/history") and not body:
            commit_requests.append(request)
            if len(commit_requests) == 1:
                cluster.kill_processes(nodes := cluster.list_processes("node"))
                for path in cluster.directory.glob("nodes/*/runs/*/state-*.segment"):
                    path.unlink()
                cluster.restart_processes(nodes)
        return body

    with start_proxy(cluster, destroy_first_commit) as url:
        run = run_throng("cluster", "upload", tmp_path / "run", "--cluster", url).strip()
    assert len(commit_requests) >= 2
    run = run.replace(url, cluster.url)
    assert run_throng("read", run, "--tick", 149) == run_throng("read", tmp_path / "run", "--tick", 149)


def test_a_deletion_succeeds_after_a_lost_response(cluster, scenario):
    run = cluster.submit_run(scenario, "--ticks", 1, "--wait")
    patterns = ["DELETE"]
    with start_proxy(cluster, make_response_dropper(patterns)) as url:
        run_throng("cluster", "delete", run.replace(cluster.url, url))
    assert patterns == []
    assert cluster.get_status()["runs"] == []
    assert call_throng("cluster", "delete", run).returncode == EXIT_BAD_INPUT


def test_wait_follows_the_status_of_a_run_that_has_its_last_tick(cluster, scenario):
    location = cluster.submit_run(scenario, "--ticks", 1, "--wait")
    changes = {"state": "running"}

    def edit_status(request, body):
        is_run_status = "/runs/" in request and request.endswith("/status")
        return json.dumps(json.loads(body) | changes).encode() if is_run_status else body

    with start_proxy(cluster, edit_status) as url, throng.Run(location.replace(cluster.url, url)) as run:
        run.wait(tick=1, timeout=120)
        with pytest.raises(TimeoutError):
            run.wait(timeout=1)
        changes.clear()
        assert run.wait(timeout=120) is run


def test_a_run_that_was_cancelled_in_the_queue_is_bad_input(cluster, scenario):
    run = cluster.submit_run(scenario, "--min-nodes", 100)
    commands = [("report", run, "--json"), ("compare", run, run, "--json")]
    assert [call_throng(*command).returncode for command in commands] == [EXIT_UNAVAILABLE] * 2
    run_throng("cluster", "cancel", run)
    assert [call_throng(*command).returncode for command in commands] == [EXIT_BAD_INPUT] * 2
