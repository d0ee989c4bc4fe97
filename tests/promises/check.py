"""Checks a record (see record.py) against the promises of docs/architecture.md and reference runs."""

import argparse
import bisect
import collections
import functools
import itertools
import json
import math
import sys
import tempfile
from pathlib import Path

from record import SUMMARY_COUNT, read_record, summarize_agents, summarize_rows
from throng_cli import EXIT_BAD_INPUT, EXIT_UNAVAILABLE, run_throng

# With --retain-ticks, a run of up to 50,000 agents keeps every 50th old tick.
KEPT_INTERVAL_TICKS = 50
# Coprime with the intervals of snapshots, so that an export decodes nearly every stored delta.
EXPORT_INTERVAL_TICKS = 7
AGENT_OPERATIONS = ("read", "http_entities")
END_OPERATIONS = ("cancel", "delete")


class Reference:
    """The expected answers for one run definition. Boxes are applied here, not by the program under test."""

    def __init__(self, definition, directory):
        self.directory = directory
        options = ["--seed", definition["seed"], "--ticks", definition["last_tick"]]
        options += [f"--close={closure}" for closure in definition["closures"]]
        run_throng("reference", definition["scenario"], "--output", directory, "--threads", 2, *options)
        self.digest_rows = run_throng("digest", directory).splitlines()[1:]
        self.counts = [tuple(map(int, row.split(",")[1:4])) for row in self.digest_rows]
        self.report = json.loads(run_throng("report", directory, "--json"))
        self.list_rows = functools.lru_cache(1)(self.list_rows)
        self.summarize_read = functools.cache(self.summarize_read)
        self.summarize_export = functools.cache(self.summarize_export)

    def list_rows(self, tick):
        return run_throng("read", self.directory, "--tick", tick).splitlines()[1:]

    def summarize_read(self, operation, tick, box):
        rows = self.list_rows(tick)
        if box:
            x0, y0, z0, x1, y1, z1 = (value / 1000 for value in box)
            rows = [
                row
                for row in rows
                if x0 <= float((fields := row.split(",", 5))[2]) < x1
                and y0 <= float(fields[3]) < y1
                and z0 <= float(fields[4]) < z1
            ]
        return summarize_agents(rows if operation == "read" else list(map(convert_to_millimetres, rows)))

    def summarize_export(self, interval_ticks):
        path = self.directory / "export.csv"
        run_throng(*make_export_arguments(self.directory, interval_ticks, path))
        return summarize_export_file(path)


def convert_to_millimetres(row):
    agent_id, _, *values = row.split(",")[:7]
    scales = (1000, 1000, 1000, 100, 100)
    return ",".join([agent_id, *(str(round(float(v) * s)) for v, s in zip(values, scales, strict=True))])


def get_export_interval(definition):
    return KEPT_INTERVAL_TICKS if "retained_tick_count" in definition else EXPORT_INTERVAL_TICKS


def make_export_arguments(run_directory, interval_ticks, path):
    return ("export", run_directory, "--format", "csv", "--every", interval_ticks, "--output", path)


def summarize_export_file(path):
    rows = path.read_text().splitlines()
    path.unlink()
    return summarize_rows(rows)


class References:
    def __init__(self, directory):
        self.directory = directory
        self.by_definition = {}

    def get_reference(self, definition):
        key = json.dumps(definition | {"retained_tick_count": None}, sort_keys=True)
        if key not in self.by_definition:
            directory = self.directory / f"reference-{len(self.by_definition)}"
            self.by_definition[key] = Reference(definition, directory)
        return self.by_definition[key]


def list_tick_counts(request):
    """The (run, committed tick count) pairs that a successful request has reported or implies."""
    answer = request["answer"]
    if request["operation"] == "status":
        return [(run, status["tick_count"]) for run, status in answer["runs"].items()]
    if request["operation"] == "http_summaries":
        return [(request["run"], row[0] + 1) for row in answer[-1:]]
    if "tick" in request["parameters"]:
        return [(request["run"], request["parameters"]["tick"] + 1)]
    return [(request["run"], answer["tick_count"])] if "tick_count" in answer else []


def accumulate_tick_counts(requests: list[dict]) -> dict[str, list[tuple[float, int]]]:
    """For each run, ascending pairs of a time and the highest count that `requests` had reported by then."""
    observations = collections.defaultdict(lambda: [(0, 0)])
    for request in requests:
        for run, tick_count in list_tick_counts(request) if request["status"] == 0 else ():
            observations[run].append((request["end"], tick_count))
    return {
        run: list(itertools.accumulate(sorted(pairs), lambda a, b: (b[0], max(a[1], b[1]))))
        for run, pairs in observations.items()
    }


def get_removed_host(request: dict) -> str | None:
    """For an audit, which reads a run directory made of the disks of all hosts but one, that host."""
    return request["parameters"].get("removed_host")


class Checker:
    """Each `check_` method yields one `PROMISE: cause` for each violation."""

    def __init__(self, entries, references):
        self.entries = collections.defaultdict(list)
        for entry in entries:
            self.entries[entry["type"]].append(entry)
        self.references = {
            entry["run"]: references.get_reference(entry["definition"]) for entry in self.entries["run"]
        }
        self.definitions = {entry["run"]: entry["definition"] for entry in self.entries["run"]}
        # By operation and run, when it was first requested and when it was first acknowledged.
        self.request_times, self.acknowledgement_times = {}, {}
        for request in self.entries["request"]:
            if request["operation"] in END_OPERATIONS:
                key = (request["operation"], request["run"])
                self.request_times.setdefault(key, request["start"])
                if request["status"] == 0:
                    self.acknowledgement_times.setdefault(key, request["end"])
        # Audits without different hosts are not compared: only one of them may see a commit mark in flight.
        requests = self.entries["request"]
        self.reported_counts = {
            host: accumulate_tick_counts(
                [request for request in requests if host is None or get_removed_host(request) in (None, host)]
            )
            for host in {None, *map(get_removed_host, requests)}
        }

    def get_reported_tick_count(self, run, time, removed_host=None):
        """The highest committed tick count that any client had been told before `time`."""
        pairs = self.reported_counts[removed_host].get(run, [(0, 0)])
        return pairs[bisect.bisect_left(pairs, (time, 0)) - 1][1]

    def was_requested(self, operation, run, time):
        return self.request_times.get((operation, run), math.inf) < time

    def was_acknowledged(self, operation, run, time):
        return self.acknowledgement_times.get((operation, run), math.inf) < time

    def may_lag(self, request):
        """Only a status that is marked as unconfirmed may be outdated, and only during a fault."""
        return any(
            not request["answer"].get("is_confirmed", True)
            for fault in self.entries["fault"]
            if fault["start"] <= request["end"] and request["start"] <= fault["end"]
        )

    def is_bad_tick(self, request, reference):
        """Whether the request's tick is past the end."""
        tick = request["parameters"].get("tick", request["parameters"].get("first_tick", 0))
        if self.was_requested("cancel", request["run"], request["end"]) and tick >= (
            self.get_reported_tick_count(request["run"], math.inf)
        ):
            return True
        return tick >= len(reference.counts)

    def check_refusal(self, request, reference):
        is_deleted = self.was_requested("delete", request["run"], request["end"])
        is_bad_input = is_deleted or (reference and self.is_bad_tick(request, reference))
        if request.get("output_size"):
            yield "P4: a failed command printed part of an answer"
        if request.get("is_required") and not is_deleted:
            yield "P1: committed data is not readable"
        elif request["status"] not in (EXIT_UNAVAILABLE, EXIT_BAD_INPUT if is_bad_input else 0):
            yield f"P4: exit status {request['status']} instead of an answer or status 3"

    def check_no_regression(self, request):
        if "tick" in request["parameters"] or request["operation"] == "http_summaries":
            return
        for run, tick_count in list_tick_counts(request):
            reported_count = self.get_reported_tick_count(run, request["start"], get_removed_host(request))
            if tick_count < reported_count and not self.may_lag(request):
                yield f"P1: run {run} has {tick_count} ticks after {reported_count} were reported"

    def check_status(self, request):
        for entry in self.entries["run"]:
            status = request["answer"]["runs"].get(entry["run"])
            states = {"queued", "running", "finished"}
            if self.was_requested("cancel", entry["run"], request["end"]):
                states.add("cancelled")
            if self.was_acknowledged("cancel", entry["run"], request["start"]) and not self.may_lag(request):
                states -= {"queued", "running"}
            if not status:
                is_deleted = self.was_requested("delete", entry["run"], request["end"])
                if entry["end"] < request["start"] and not is_deleted and not self.may_lag(request):
                    yield f"P1: the acknowledged run {entry['run']} is not listed"
            elif self.was_acknowledged("delete", entry["run"], request["start"]) and not self.may_lag(
                request
            ):
                yield f"deletion: the deleted run {entry['run']} is listed"
            elif status["state"] not in states:
                yield f"progress: run {entry['run']} is {status['state']}"
            elif status["tick_count"] > len(self.references[entry["run"]].counts):
                yield f"P3: run {entry['run']} has more ticks than the reference"

    def check_tick_answer(self, request, reference):
        operation, answer, parameters = request["operation"], request["answer"], request["parameters"]
        agent_count = reference.counts[parameters["tick"]][0]
        if operation in AGENT_OPERATIONS:
            box = parameters["box"] and tuple(parameters["box"])
            if answer["id_count"] != answer["row_count"] or (not box and answer["row_count"] != agent_count):
                yield "P2: an agent is missing or duplicated"
            if answer != (expected := reference.summarize_read(operation, parameters["tick"], box)):
                yield f"P4: the agents differ from the reference's, {expected}"
        elif operation == "regions":
            if answer["agent_count"] != agent_count or answer["key_count"] != answer["region_count"]:
                yield f"P2: the regions do not hold {agent_count} agents once"
            if answer["epoch_count"] != 1:
                yield "P4: the regions are of several epochs"
            if answer["single_host_count"]:
                yield "P1: both copies of a region are on one host"

    def check_run_answer(self, request, reference):
        operation, answer = request["operation"], request["answer"]
        if operation == "http_summaries":
            first_tick = request["parameters"]["first_tick"]
            rows = [row.split(",") for row in reference.digest_rows[first_tick : first_tick + len(answer)]]
            if answer != [[int(row[0]), int(row[1]), row[4]] for row in rows]:
                yield "P3: the summaries differ from the reference's"
            reported_count = self.get_reported_tick_count(request["run"], request["start"])
            if len(answer) < min(SUMMARY_COUNT, reported_count - first_tick):
                yield f"P1: summaries are missing after {reported_count} ticks were reported"
            return
        if operation == "compare":
            pairs = zip(
                reference.digest_rows,
                self.references[request["parameters"]["parent"]].digest_rows,
                strict=False,
            )
            expected_tick = next(
                (tick for tick, (row, other_row) in enumerate(pairs) if row != other_row), None
            )
            if answer["first_different_tick"] != expected_tick:
                yield f"P3: the references first differ at tick {expected_tick}"
        interval_ticks = get_export_interval(self.definitions[request["run"]])
        if operation == "export" and answer != reference.summarize_export(interval_ticks):
            yield "P3: the exported ticks differ from the reference's"
        if not (tick_count := answer.get("tick_count")):
            return
        if answer.get("finished") and tick_count != len(reference.counts):
            yield f"P1: the run is finished with {tick_count} of {len(reference.counts)} ticks"
        if operation == "digest":
            if answer["unbalanced_count"]:
                yield "P2: the agent count is not births minus removals"
            if answer["sha256"] != summarize_rows(reference.digest_rows[:tick_count])["sha256"]:
                yield "P3: the digests differ from the reference's"
        elif operation == "report":
            counts = (answer["remaining_count"], answer["birth_count"], answer["removal_count"])
            if counts != reference.counts[tick_count - 1]:
                yield f"P4: the report's counts are not those of its tick, {reference.counts[tick_count - 1]}"
            final_counts = {name: usage["count"] for name, usage in reference.report["exits"].items()}
            if tick_count == len(reference.counts) and answer["exit_counts"] != final_counts:
                yield "P3: the exit counts differ from the reference's"
        elif operation == "stats":
            step_count = sum(counts[0] for counts in reference.counts[: tick_count - 1])
            if answer["agent_steps"] != step_count:
                yield "P4: agent_steps is not the sum over the committed ticks"

    def check_request(self, request):
        reference = self.references.get(request["run"])
        if request["status"] != 0:
            yield from self.check_refusal(request, reference)
        elif self.was_acknowledged("delete", request["run"], request["start"]):
            yield "deletion: a deleted run answers"
        elif reference and any(count > len(reference.counts) for _, count in list_tick_counts(request)):
            yield "P4: the answer has a tick that the reference does not have"
        elif request["operation"] not in ("submit", *END_OPERATIONS):
            yield from self.check_no_regression(request)
            if request["operation"] == "status":
                yield from self.check_status(request)
            elif "tick" in request["parameters"]:
                yield from self.check_tick_answer(request, reference)
            else:
                yield from self.check_run_answer(request, reference)

    def list_violations(self):
        # In this order, each tick of a reference is read once.
        requests = sorted(self.entries["request"], key=lambda request: request["parameters"].get("tick", 0))
        violations = [
            f"{cause}: {json.dumps(request)[:900]}"
            for request in requests
            for cause in self.check_request(request)
        ]
        violations += [f"progress: {fault}" for fault in self.entries["fault"] if fault.get("error")]
        violations += [f"P5: {halt}" for halt in self.entries["halt"] if halt["tick"] > halt["max_tick"]]
        violations += [f"processes: {end}" for end in self.entries["end"] if end["stray_pids"]]
        for run, reference in self.references.items():
            is_ended = any(self.was_requested(operation, run, math.inf) for operation in END_OPERATIONS)
            if not is_ended and self.get_reported_tick_count(run, math.inf) < len(reference.counts):
                violations.append(f"progress: run {run} did not reach its last tick")
        return violations


def count_outcomes(entries):
    """The number of requests by operation and exit status."""
    counts = collections.defaultdict(collections.Counter)
    for entry in entries:
        if entry["type"] == "request":
            counts[entry["operation"]][entry["status"]] += 1
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+")
    arguments = parser.parse_args()
    entries = [entry for path in arguments.records for entry in read_record(path)]
    with tempfile.TemporaryDirectory() as directory:
        violations = Checker(entries, References(Path(directory))).list_violations()
    print(*violations, json.dumps(count_outcomes(entries)), f"{len(violations)} violations", sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
