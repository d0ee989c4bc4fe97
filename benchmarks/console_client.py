"""Calls the routes of the console of `throng view` as its page does; shared by a benchmark and the tests."""

import http.client
import json
import urllib.parse
from collections.abc import Mapping
from typing import Any

from throng_cli import Json, wait_until


class ConsoleClient:
    def __init__(self, url: str) -> None:
        self.url = url

    def send_request(
        self, method: str, route: str, body: object = None, headers: Mapping[str, str] | None = None
    ) -> tuple[int, Any]:
        """Returns the status and the body of the response, parsed if it is JSON."""
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.url).netloc)
        try:
            data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            connection.request(method, f"/console/{route}", data, dict(headers or {}))
            response = connection.getresponse()
            is_json = response.headers.get_content_type() == "application/json"
            return response.status, json.load(response) if is_json else response.read().decode()
        finally:
            connection.close()

    def call_route(self, method: str, route: str, body: object = None) -> Any:
        """Sends a request that must succeed."""
        status, result = self.send_request(method, route, body)
        if status != http.HTTPStatus.OK:
            raise RuntimeError(f"{method} {route} returned status {status}: {result}")
        return result

    def list_runs(self) -> dict[str, Json]:
        return {run["id"]: run for run in self.call_route("GET", "status")["runs"]}

    def upload_files(self, files: Mapping[str, bytes]) -> int:
        entries = [{"path": path, "size": len(contents)} for path, contents in files.items()]
        upload: int = self.call_route("POST", "uploads", {"files": entries})["upload"]
        for index, contents in enumerate(files.values()):
            self.call_route("PUT", f"uploads/{upload}/{index}", contents)
        return upload

    def run_job(self, route: str, body: object) -> Json:
        """Returns the job once it has started its run, or failed."""
        job_id = self.call_route("POST", route, body)["job"]

        def find_job() -> Json | None:
            job: Json = next(job for job in self.call_route("GET", "jobs") if job["id"] == job_id)
            return None if job["state"] == "preparing" else job

        return wait_until(find_job, timeout=600)

    def submit_scenario(self, files: Mapping[str, bytes], **fields: str) -> Json:
        """The first of `files` is the scenario."""
        return self.run_job(
            "runs", {"upload": self.upload_files(files), "scenario": next(iter(files)), **fields}
        )

    def wait_for_state(self, run_id: str, state: str) -> Json:
        wait_until(lambda: self.list_runs()[run_id]["state"] == state, timeout=600)
        return self.list_runs()[run_id]
