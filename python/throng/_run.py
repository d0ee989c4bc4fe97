"""Runs, and the functions that start them."""

import io
import json
import os
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any, Self, TypeVar

import numpy as np
import numpy.typing as npt
import pandas as pd

from throng._command import ThrongError, UnavailableError, run_command
from throng._server import RunServer

Location = str | os.PathLike[str]
Closures = str | list[str] | None
Result = TypeVar("Result")

# `kind` indexes KIND_NAMES, and `group` indexes Run.group_ids.
AGENT_DTYPE = np.dtype(
    [("id", "<u4"), ("kind", "<u2"), ("group", "<u2")]
    + [(name, "<f8") for name in ("x", "y", "z", "vx", "vy")]
)
KIND_NAMES = ["pedestrian", "vehicle"]
RUN_LIST_COLUMNS = [
    "url",
    "state",
    "committed_tick_count",
    "world",
    "seed",
    "closures",
    "openings",
    "name",
    "owner",
    "submitted",
]
POLL_INTERVAL_SECONDS = 0.2
# A command creates its directory, or is started with --resume, before it locks the run.
START_TIMEOUT_SECONDS = 2
# As for `throng submit --wait`.
UNAVAILABLE_TIMEOUT_SECONDS = 120
# So that wait(timeout=0) can return a run that is finished.
MIN_RESPONSE_TIMEOUT_SECONDS = 1


def call_with_deadline(function: Callable[[], Result], deadline: float | None, message: str) -> Result:
    """Raises TimeoutError(message) at `deadline`, a time.monotonic(); the call continues in its thread."""
    if deadline is None:
        return function()
    future: Future[Result] = Future()

    def store_result() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    # The interpreter would wait for an executor's thread at its exit.
    thread = threading.Thread(target=store_result, daemon=True)
    thread.start()
    thread.join(min(deadline - time.monotonic(), threading.TIMEOUT_MAX))
    if not future.done():
        raise TimeoutError(message)
    return future.result()


def format_box(box: Sequence[float] | None) -> str | None:
    return None if box is None else ",".join(repr(float(value)) for value in box)


def fetch_agents(
    server: RunServer, tick: int, box: Sequence[float] | None, level: str | None
) -> npt.NDArray[np.void]:
    return np.frombuffer(
        server.fetch_route(f"/ticks/{tick}/agents.bin", box=format_box(box), level=level), AGENT_DTYPE
    )


class Run:
    """A run's output directory, or its URL on a live cluster."""

    def __init__(self, location: Location) -> None:
        self.location = os.fspath(location)
        if not self._is_url():
            self.location = os.fspath(Path(location).absolute())
        self._started_server: RunServer | None = None
        # By process ID, since a forked process may inherit a lock that is held.
        self._server_locks: dict[int, threading.Lock] = {}
        self._group_ids: dict[str, list[str]] = {}

    def __repr__(self) -> str:
        return f"Run({self.location!r})"

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_started_server": None, "_server_locks": {}}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops the process that reads the run; a later read starts another."""
        if self._started_server:
            self._started_server.close()

    @property
    def _server(self) -> RunServer:
        with self._server_locks.setdefault(os.getpid(), threading.Lock()):
            if not self._started_server or not self._started_server.is_running():
                self._started_server = RunServer(self.location)
            return self._started_server

    @property
    def group_ids(self) -> list[str]:
        """The IDs of the groups, sources and vehicle flows."""
        server = self._server
        server.fetch_route("")
        return self._get_group_ids(server)

    def _get_group_ids(self, server: RunServer) -> list[str]:
        """Of the run that gave the last response, which may have replaced an earlier one."""
        identity = server.run_identity
        if identity not in self._group_ids:
            cohorts = json.loads(server.fetch_route("/catalog"))["cohorts"]
            if server.run_identity != identity:
                raise UnavailableError(f"{self.location} was replaced during the read")
            self._group_ids = {identity: [cohort["id"] for cohort in cohorts]}
        return self._group_ids[identity]

    def get_tick_count(self) -> int:
        """Ticks from 0 up to this count are committed."""
        return int(json.loads(self._server.fetch_route(""))["committed_tick_count"])

    def wait(self, tick: int | None = None, timeout: float | None = None) -> Self:
        """Waits until `tick` is committed or the run is finished.

        Raises TimeoutError after `timeout` seconds, ThrongError if nothing computes the run any more,
        and UnavailableError after two minutes without an answer.
        """
        start_time = live_time = answer_time = time.monotonic()
        deadline = None if timeout is None else start_time + max(timeout, MIN_RESPONSE_TIMEOUT_SECONDS)
        message = f"{self.location} is not finished after {timeout} s"
        while True:
            try:
                state = json.loads(
                    call_with_deadline(lambda: self._server.fetch_route("/state"), deadline, message)
                )
                answer_time = time.monotonic()
                if state["state"] == "finished" or (
                    tick is not None and tick < state["committed_tick_count"]
                ):
                    return self
                if state["state"] == "live":
                    live_time = time.monotonic()
                elif self._is_url() or time.monotonic() - live_time > START_TIMEOUT_SECONDS:
                    raise ThrongError(call_with_deadline(self._describe_stop, deadline, message))
            except UnavailableError:
                if time.monotonic() - answer_time > UNAVAILABLE_TIMEOUT_SECONDS:
                    raise
            if timeout is not None and time.monotonic() - start_time > timeout:
                raise TimeoutError(message)
            time.sleep(POLL_INTERVAL_SECONDS)

    def _is_url(self) -> bool:
        return self.location.startswith(("http://", "https://"))

    def _describe_stop(self) -> str:
        if not self._is_url():
            return f"{self.location} has stopped before its end: no process computes it"
        cluster_url, _, run_id = self.location.rstrip("/").rpartition("/runs/")
        runs = json.loads(run_command("cluster status", cluster=cluster_url, json=True))["runs"]
        state = next((f"{run['state']} {run['error']}" for run in runs if run["run"] == run_id), "deleted")
        return f"{self.location} is {state}".strip()

    def cancel(self) -> None:
        """Stops this run on its cluster; its committed ticks stay readable."""
        run_command("cluster cancel", self.location)

    def delete(self) -> None:
        """Cancels this run, and removes its records from its cluster."""
        run_command("cluster delete", self.location)

    def export(
        self,
        output: Location,
        file_format: str,
        box: Sequence[float] | None = None,
        first_tick: int | None = None,
        last_tick: int | None = None,
        **options: object,
    ) -> Path:
        """Writes trajectories as "jupedsim", "csv" or "geojson"; `options` are `level` and `every`."""
        options = {"from": first_tick, "to": last_tick, "box": format_box(box)} | options
        run_command("export", self.location, output=output, format=file_format, **options)
        return Path(output)

    def fork(
        self, tick: int, close: Closures = None, output: Location | None = None, **options: object
    ) -> "Run":
        """Continues from `tick` with closures ("ID" or "ID@SECONDS").

        `options` are those of `throng fork`, such as open="ID@SECONDS".
        With `output` it returns when the fork is finished. Without, the fork is queued on this run's cluster.
        """
        url = run_command("fork", self.location, tick=tick, close=close, output=output, **options)
        return Run(url.strip() if output is None else output)

    def read_array(
        self, tick: int, box: Sequence[float] | None = None, level: str | None = None
    ) -> npt.NDArray[np.void]:
        """The agents of `tick` as a read-only array of AGENT_DTYPE, sorted by ID.

        `box` is the half-open (x0, y0, z0, x1, y1, z1), in scenario coordinates.
        """
        return fetch_agents(self._server, tick, box, level)

    def read_frame(
        self, tick: int, box: Sequence[float] | None = None, level: str | None = None
    ) -> pd.DataFrame:
        """As read_array, indexed by ID and with `kind` and `group` as categories."""
        server = self._server
        frame = pd.DataFrame(fetch_agents(server, tick, box, level)).set_index("id")
        for column, categories in (("kind", KIND_NAMES), ("group", self._get_group_ids(server))):
            frame[column] = pd.Categorical.from_codes(frame[column], pd.Index(categories))
        return frame

    def read_digests(self) -> pd.DataFrame:
        """The output of `throng digest`, indexed by tick."""
        return pd.read_csv(
            io.StringIO(run_command("digest", self.location)), index_col="tick", dtype={"digest": str}
        )

    def read_report(self) -> dict[str, Any]:
        """The output of `throng report --json`."""
        return dict(json.loads(run_command("report", self.location, json=True)))

    def compare(self, other: "Run") -> dict[str, Any]:
        """The output of `throng compare --json`, with this run as A."""
        return dict(json.loads(run_command("compare", self.location, other.location, json=True)))


def run_scenario(scenario: Location, output: Location, close: Closures = None, **options: object) -> Run:
    """Runs `scenario` to its end on a local cluster; `options` are those of `throng run`, such as seed=3."""
    run_command("run", scenario, output=output, close=close, **options)
    return Run(output)


def submit_scenario(scenario: Location, cluster: str, close: Closures = None, **options: object) -> Run:
    """Queues `scenario` on the cluster with the URL `cluster`; `options` are those of `throng submit`."""
    return Run(run_command("submit", scenario, cluster=cluster, close=close, **options).strip())


def list_runs(cluster: str) -> pd.DataFrame:
    """The output of `throng cluster list`, indexed by the runs' URLs."""
    runs = json.loads(run_command("cluster list", cluster=cluster, json=True))
    frame = pd.DataFrame(runs, columns=RUN_LIST_COLUMNS).set_index("url")
    if frame["seed"].isna().any():
        # pandas would convert the known seeds to floats.
        frame["seed"] = pd.Series([run["seed"] for run in runs], index=frame.index, dtype=object)
    frame["submitted"] = pd.to_datetime(frame["submitted"], utc=True)
    return frame


def run_study(
    scenario: Location, output: Location, seeds: int, close: Closures = None, **options: object
) -> dict[str, Any]:
    """Returns study.json of `throng study`, whose other options are `options`, such as cluster=URL."""
    run_command("study", scenario, output=output, seeds=seeds, close=close, **options)
    return dict(json.loads((Path(output) / "study.json").read_text(encoding="utf-8")))
