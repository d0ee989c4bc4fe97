"""Records clients of a district with trains, lifts and shuttles during faults, and checks the record.

Half of the submissions and forks, and all deletions, go through the console. CI does not run it.

PYTHONPATH=.:benchmarks python tests/promises/transit.py OUTPUT_DIRECTORY SEED FAULT_NAME...
"""

import argparse
import collections
import contextlib
import csv
import functools
import json
import shutil
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import districts
import test_promises
from check import References, count_outcomes
from clients import PROGRESS_TIMEOUT_S, Run
from districts import COUNT_KEYS, LAST_TICK, DistrictChecker, DistrictClients, DistrictSubmitter
from faults import FaultInjector
from metadata_faults import MetadataInjector
from partitions import PartitionInjector
from throng_cli import run_throng, serve_runs, wait_until

REPOSITORY = Path(__file__).resolve().parents[2]
SCENARIO_FILES = (
    "examples/district.yaml",
    "examples/district-census.csv",
    "tests/promises/district.yaml",
    "tests/promises/transit.yaml",
)
PERSON_COUNT = 5162
CAPACITIES = {"lift-down": 3, "lift-up": 2, "line-1": 12, "line-2": 8, "line-3": 6}
# The last tick that each variant shares with the baseline.
SHARED_TICKS = {
    "lift-fails": 310,
    "line-closed": 440,
    "late-train": 200,
    "train-closed": 480,
    "late-buses": 150,
}
CONSOLE_EVENTS = [("lift-down", 17.3), ("line-3", 36), ("train", 51.1)]
HOUSEHOLD_MODES = ("car", "walk", "bus", "rail")
MARKET_EXIT_COUNT = 80


def format_square(x: float, y: float, side: float) -> str:
    return f"({x} {y}, {x + side} {y}, {x + side} {y + side}, {x} {y + side}, {x} {y})"


def write_scenario(directory: Path) -> Path:
    """Adds a hall with so many pillars and destinations that the nodes divide the route searches."""
    for name in SCENARIO_FILES:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, directory / name)
    pillars = [format_square(10 * x + 4, 10 * y + 4, 3) for x in range(30) for y in range(30)]
    corners = [(30 * (index % 10) + 9, 30 * (index // 10) + 9) for index in range(MARKET_EXIT_COUNT)]
    hall = f"POLYGON ({', '.join([format_square(0, 0, 300), *pillars])})"
    scenario = {
        "base": SCENARIO_FILES[-1],
        "levels": [{"id": "market", "elevation": 20, "walkable": hall}],
        "exits": [
            {"id": f"stall-{index}", "level": "market", "area": f"POLYGON ({format_square(x, y, 2)})"}
            for index, (x, y) in enumerate(corners)
        ],
        "groups": [
            {"id": f"trader-{index}", "level": "market", "positions": [[x + 3, y + 1]]}
            | {"exits": [f"stall-{MARKET_EXIT_COUNT - 1 - index}"]}
            for index, (x, y) in enumerate(corners)
        ],
    }
    path = directory / "scenario.yaml"
    path.write_text(json.dumps(scenario))
    return path


def list_passenger_errors(text: str) -> Iterator[str]:
    """Checks the output of `read --persons` without a reference."""
    rows = list(csv.DictReader(text.splitlines()))
    if len({row["id"] for row in rows}) != len(rows):
        yield "an ID has several rows"
    services = {row["id"]: row["group"] for row in rows if row["kind"] in ("bus", "cabin")}
    loads = collections.Counter(row["carrier"] for row in rows if row["kind"] == "passenger")
    for carrier_id, load in loads.items():
        if carrier_id not in services:
            yield f"the carrier {carrier_id} of {load} passengers has no row"
        # Those who wait for free space to alight keep their carrier, which may take others meanwhile.
        elif load > 2 * CAPACITIES[services[carrier_id]]:
            yield f"the carrier {carrier_id} has {load} passengers"


class TransitSubmitter(DistrictSubmitter):
    def __init__(self, clients: DistrictClients, url: str, scenario: Path, console_url: str):
        super().__init__(clients, url, [scenario], LAST_TICK, ())
        self.console_url = console_url.rstrip("/")
        self.request_index = 0

    def call_console(self, method: str, path: str, body: object = None) -> tuple[int, object]:
        data = body if isinstance(body, bytes) else json.dumps(body).encode() if body else b""
        request = urllib.request.Request(f"{self.console_url}/console{path}", data or None, method=method)
        try:
            with self.clients.opener.open(request, timeout=PROGRESS_TIMEOUT_S) as response:
                return response.status, json.loads(response.read() or "null")
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def run_console_job(self, path: str, body: dict, definition: dict) -> None:
        """Records the job's outcome. Each request has its own name, by which its runs are counted."""
        self.request_index += 1
        name, start = f"console-{self.request_index}", time.time()
        status, job = self.call_console("POST", path, body | {"name": name})

        def find_ended_job() -> dict | None:
            jobs = self.call_console("GET", "/jobs")[1]
            return next(
                (item for item in jobs if item["id"] == job["job"] and item["state"] != "preparing"), None
            )

        job = wait_until(find_ended_job, 2 * PROGRESS_TIMEOUT_S) if status == 200 else {"error": job}
        self.clients.record.add_entry("console", start, name=name, path=path, status=status, job=job)
        if job.get("state") == "started":
            url = f"{self.url}/runs/{job['run']}"
            ancestors = []
            if definition["closures"]:
                tick = round(10 * float(definition["closures"][0].rpartition("@")[2]))
                ancestors = [{"run": self.clients.runs[0].id, "last_shared_tick": tick}]
            self.clients.add_run(Run(job["run"], url, definition, ancestors))

    def submit_run(self) -> None:
        scenario = self.scenarios[0]
        variant = self.generator.choice([*SHARED_TICKS, "more-buses"]) if len(self.clients.runs) % 4 else None
        definition = {"scenario": str(scenario), "seed": self.clients.seed, "last_tick": LAST_TICK}
        definition |= {"closures": [], "variant": variant}
        if len(self.clients.runs) % 4 == 2:
            names = [*SCENARIO_FILES, scenario.name]
            contents = [(scenario.parent / name).read_bytes() for name in names]
            files = [
                {"path": name, "size": len(content)} for name, content in zip(names, contents, strict=True)
            ]
            upload = self.call_console("POST", "/uploads", {"files": files})[1]["upload"]
            for index, content in enumerate(contents):
                self.call_console("PUT", f"/uploads/{upload}/{index}", content)
            body = {
                "upload": upload,
                "scenario": scenario.name,
                "seed": str(self.clients.seed),
                "variant": variant,
            }
            self.run_console_job("/runs", body, definition)
            return
        arguments = (
            "submit",
            scenario,
            "--cluster",
            self.url,
            "--seed",
            self.clients.seed,
            *self.choose_options(),
        )
        if len(self.clients.runs) % 8 == 4:
            definition["retained_tick_count"] = 60
            arguments += ("--retain-ticks", 60)
        if url := self.clients.call_command("submit", None, arguments, str.strip):
            self.clients.add_run(Run(url.rpartition("/")[2], url, definition))

    def fork_run(self) -> None:
        if len(self.clients.runs) % 4 == 1:
            super().fork_run()
            return
        parent = self.clients.runs[0]
        object_id, seconds = self.generator.choice(CONSOLE_EVENTS)
        body = {"events": [{"action": "close", "id": object_id, "time": seconds}]}
        definition = parent.definition | {"closures": [f"{object_id}@{seconds}"]}
        run_count = len(self.clients.runs)
        self.run_console_job(f"/runs/{parent.id}/variants", body, definition)
        if len(self.clients.runs) > run_count and run_count % 8 == 7:
            self.delete_run(self.clients.runs[run_count - 5])

    def delete_run(self, run: Run) -> None:
        run.end_operation = "delete"

        def is_deleted() -> bool:
            start = time.time()
            status, answer = self.call_console("DELETE", f"/runs/{run.id}")
            outcome = (
                {"status": 0, "answer": {}} if status == 200 else {"status": 3, "error": f"{status} {answer}"}
            )
            self.clients.record.add_entry(
                "request", start, operation="delete", run=run.id, parameters={}, **outcome
            )
            return status in (200, 400, 404)

        wait_until(is_deleted, PROGRESS_TIMEOUT_S)

    def wait_for_empty_queue(self) -> None:
        super().wait_for_empty_queue()
        status = wait_until(lambda: (answer := self.call_console("GET", "/status"))[0] == 200 and answer[1])
        self.clients.record.add_entry("console_runs", runs={run["id"]: run["name"] for run in status["runs"]})


class TransitClients(DistrictClients):
    def request_table(self, run: Run, tick: int, command: str, *options: object) -> None:
        def summarize(text: str) -> dict:
            if "--persons" in options:
                errors = list(list_passenger_errors(text))
                self.record.add_entry("persons", passenger_count=text.count(",passenger,"), errors=errors)
            return districts.summarize_text(text)

        arguments = (command, run.location, *options)
        self.call_command("table", run, arguments, summarize, tick=tick, command=[command, *options])

    def read_finished_runs(self) -> None:
        super(DistrictClients, self).read_finished_runs()
        for run in self.runs:
            if "retained_tick_count" not in run.definition and not run.end_operation:
                self.request_table(run, LAST_TICK, "report", "--json")


class TransitReference(districts.Reference):
    def __init__(self, definition: dict, directory: Path):
        self.directory = directory
        options = ["--seed", definition["seed"], *(f"--close={item}" for item in definition["closures"])]
        options += ["--variant", definition["variant"]] if definition["variant"] else []
        run_throng("reference", definition["scenario"], "--output", directory, "--threads", 1, *options)
        self.run_command = functools.cache(lambda command, *rest: run_throng(command, directory, *rest))
        self.digest_rows = self.run_command("digest").splitlines()[1:]
        self.counts = [tuple(map(int, row.split(",")[1:4])) for row in self.digest_rows]
        self.report = json.loads(self.run_command("report", "--json"))


class TransitReferences(References):
    def get_reference(self, definition: dict) -> TransitReference:
        if (key := (definition["variant"], *definition["closures"])) not in self.by_definition:
            directory = self.directory / f"reference-{len(self.by_definition)}"
            self.by_definition[key] = TransitReference(definition, directory)
        return self.by_definition[key]


class TransitChecker(DistrictChecker):
    def check_run_answer(self, request: dict, reference: TransitReference) -> Iterator[str]:
        if request["operation"] != "http_clearance":
            yield from super().check_run_answer(request, reference)
            return
        answer = request["answer"]
        if {answer["person_count"], sum(answer[key] for key in COUNT_KEYS)} != {PERSON_COUNT}:
            yield "P2: the persons do not add up"
        text = reference.run_command("read", "--persons", "--tick", answer["ticks"])
        stored_counts = collections.Counter()
        for row in csv.DictReader(text.splitlines()):
            stored_counts[row["kind"].endswith("origin")] += int(row["persons"])
        # Those who have not alighted from a train yet count as at home, but have no row.
        at_home_count = sum(answer["modes"][mode]["at_home_count"] for mode in HOUSEHOLD_MODES)
        if (answer["present_count"], at_home_count) != (stored_counts[False], stored_counts[True]):
            yield f"P2: the reference has {stored_counts[False]} persons, and {stored_counts[True]} at home"

    def list_violations(self) -> list[str]:
        violations = super().list_violations()
        violations += [f"P2: {entry}" for entry in self.entries["persons"] if entry["errors"]]
        if not any(entry["passenger_count"] for entry in self.entries["persons"]):
            violations.append("load: no read had a passenger")
        for listing in self.entries["console_runs"]:
            for entry in self.entries["console"]:
                run_ids = [run_id for run_id, name in listing["runs"].items() if name == entry["name"]]
                expected_ids = (
                    [entry["job"]["run"]] if entry["job"].get("state") == "started" else run_ids[:1]
                )
                if run_ids != expected_ids and not self.was_requested(
                    "delete", expected_ids[0], listing["end"]
                ):
                    violations.append(f"console: the job has the runs {run_ids}: {entry}")
        return violations + ([] if self.entries["complete"] else ["progress: a timeout"])


def main() -> bool:
    injector_types = (FaultInjector, PartitionInjector, MetadataInjector)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("seed", type=int)
    names = [name for injector_type in injector_types for name in injector_type.list_fault_names()]
    parser.add_argument("fault_names", nargs="+", choices=names)
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    directory.mkdir()
    scenario = write_scenario(directory / "scenario")
    references = TransitReferences(directory)
    districts.SHARED_TICKS = SHARED_TICKS
    test_promises.Clients = TransitClients
    injector_type = next(
        item
        for item in injector_types
        if all(hasattr(item, f"inject_{name}") for name in arguments.fault_names)
    )
    with contextlib.ExitStack() as stack:
        entries = test_promises.record_cluster_faults(
            directory,
            references,
            arguments.seed,
            arguments.fault_names,
            injector_type,
            lambda _, clients, url: TransitSubmitter(
                clients, url, scenario, stack.enter_context(serve_runs(url))
            ),
        )
    violations = TransitChecker(entries, references).list_violations()
    print(*violations, json.dumps(count_outcomes(entries)), f"{len(violations)} violations", sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
