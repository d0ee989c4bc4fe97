"""The HTTP server of `throng view`, which decodes records and follows a cluster's leader."""

import http.client
import json
import os
import subprocess
import tempfile
import urllib.error
import urllib.parse
import urllib.request
import weakref

from throng._command import InputError, ThrongError, UnavailableError, make_command, make_error


def _stop_process(process: subprocess.Popen[str], owner_pid: int) -> None:
    if os.getpid() == owner_pid:
        process.terminate()
        process.communicate()


class RunServer:
    """A child process that serves one run until this object is closed or collected, or Python exits."""

    def __init__(self, location: str) -> None:
        pipe = subprocess.PIPE
        command = make_command("view", [location], until_eof=True)
        # Its own session keeps Ctrl-C in an interactive interpreter from ending the server.
        # Its log goes to a file, because it would block on a pipe that nobody reads.
        with tempfile.TemporaryFile("w+", encoding="utf-8") as log:
            process = self._process = subprocess.Popen(
                command, stdin=pipe, stdout=pipe, stderr=log, text=True, start_new_session=True
            )
            assert process.stdout is not None
            self.url: str = process.stdout.readline().strip()
            if not self.url:
                process.communicate()
                log.seek(0)
                raise make_error(process.returncode, log.read())
        # A forked process inherits this object, but cannot wait for the child.
        self._owner_pid = os.getpid()
        self.close = weakref.finalize(self, _stop_process, process, self._owner_pid)
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        # Of the last response; it changes when another run replaces the directory.
        self.run_identity = ""

    def is_running(self) -> bool:
        return os.getpid() == self._owner_pid and self._process.poll() is None

    def fetch_route(self, route: str, **parameters: str | None) -> bytes:
        query = urllib.parse.urlencode(
            {name: value for name, value in parameters.items() if value is not None}
        )
        try:
            with self._opener.open(f"{self.url}runs/a{route}?{query}") as response:
                self.run_identity = response.headers["Throng-Runs"]
                body: bytes = response.read()
                return body
        except urllib.error.HTTPError as error:
            error_type = {400: InputError, 503: UnavailableError}.get(error.code, ThrongError)
            raise error_type(json.load(error)["error"]) from None
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"the process that reads the run does not answer: {error}") from None
