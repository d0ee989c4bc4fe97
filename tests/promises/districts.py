"""Records clients of a district with variants during faults, and checks the record. CI does not run it.

PYTHONPATH=.:benchmarks python tests/promises/districts.py OUTPUT_DIRECTORY SEED FAULT_NAME...
"""

import argparse
import csv
import functools
import json
import sys
from pathlib import Path

import test_promises
from check import Checker, Reference, References, count_outcomes
from clients import Clients, Run, Submitter
from faults import FaultInjector
from record import summarize_rows
from throng_cli import run_throng

SCENARIO = Path(__file__).with_name("district.yaml").resolve()
LAST_TICK = 1500
PERSON_COUNT = 4800
# The last tick that each variant shares with the baseline.
SHARED_TICKS = {"contraflow": 470, "early-flood": 230, "combined": 120, "staged": 300}
COUNT_KEYS = ("at_home_count", "present_count", "exited_count", "caught_count")


def summarize_text(text: str) -> dict:
    return summarize_rows(text.splitlines())


def count_persons(text: str) -> int:
    return sum(int(row["persons"]) for row in csv.DictReader(text.splitlines()))


class DistrictClients(Clients):
    def request_table(self, run: Run, tick: int, command: str, *options: object) -> None:
        """The reference must print the same text."""
        arguments = (command, run.location, *options)
        self.call_command("table", run, arguments, summarize_text, tick=tick, command=[command, *options])

    def request_read(self, run, generator):
        tick = self.draw_tick(run, generator)
        # Retention changes the sampling interval of the roads.
        names = ["persons", "exits", "measurements"] + ["roads"] * (
            "retained_tick_count" not in run.definition
        )
        match generator.randrange(3):
            case 0:
                super().request_read(run, generator)
            case 1:
                self.request_table(run, tick, "read", "--persons", "--tick", tick)
            case 2 if tick < run.tick_count:
                self.request_table(
                    run, tick, "series", generator.choice(names), "--interval", 10, "--to", tick
                )

    def fetch_progress(self, run, generator):
        super().fetch_progress(run, generator)
        self.fetch_resource("http_clearance", run, "/clearance", json.loads, generator)

    def read_finished_runs(self):
        super().read_finished_runs()
        for run in self.runs:
            if "retained_tick_count" not in run.definition:
                self.request_table(run, LAST_TICK, "report", "--json")


class DistrictSubmitter(Submitter):
    """Alternates baselines, whole runs of variants and forks, with all lengths of a round."""

    def choose_options(self) -> tuple:
        round_options = self.generator.choice([(), *(("--round-ticks", count) for count in (1, 2, 5, 10))])
        return ("--rate", 100, "--split-threshold", self.generator.choice((30, 100)), *round_options)

    def submit_run(self):
        variant = self.generator.choice([*SHARED_TICKS, "fewer-cars"]) if len(self.clients.runs) % 4 else None
        definition = {"scenario": str(SCENARIO), "seed": self.clients.seed, "last_tick": LAST_TICK}
        definition |= {"closures": [], "variant": variant}
        arguments = ("submit", SCENARIO, "--cluster", self.url, "--ticks", LAST_TICK, *self.choose_options())
        arguments += ("--seed", self.clients.seed, *(("--variant", variant) if variant else ()))
        if len(self.clients.runs) % 8 == 4:
            definition["retained_tick_count"] = 60
            arguments += ("--retain-ticks", 60)
        if url := self.clients.call_command("submit", None, arguments, str.strip):
            self.clients.add_run(Run(url.rpartition("/")[2], url, definition))

    def fork_run(self):
        parent = [run for run in self.clients.runs if not run.definition["variant"]][-1]
        variant = list(SHARED_TICKS)[(len(self.clients.runs) // 2 + self.clients.seed) % len(SHARED_TICKS)]
        tick = SHARED_TICKS[variant] - self.generator.choice((0, 0, 7, 100))
        if tick >= parent.tick_count:
            return
        arguments = ("fork", parent.location, "--tick", tick, "--variant", variant, *self.choose_options())
        if url := self.clients.call_command("fork", parent, arguments, str.strip, tick=tick):
            ancestors = [{"run": parent.id, "last_shared_tick": tick}]
            definition = parent.definition | {"variant": variant}
            self.clients.add_run(Run(url.rpartition("/")[2], url, definition, ancestors))

    def keep_queue_filled(self):
        while not self.clients.stop_event.wait(0.2):
            if self.count_unfinished_runs() in (0, 1):
                (self.fork_run if len(self.clients.runs) % 2 else self.submit_run)()


class DistrictReference(Reference):
    """The whole run of a variant, also for a fork."""

    def __init__(self, definition: dict, directory: Path):
        self.directory = directory
        options = ["--seed", definition["seed"], "--ticks", LAST_TICK, "--threads", 1]
        options += ["--variant", definition["variant"]] if definition["variant"] else []
        run_throng("reference", SCENARIO, "--output", directory, *options)
        self.run_command = functools.cache(lambda command, *rest: run_throng(command, directory, *rest))
        self.digest_rows = self.run_command("digest").splitlines()[1:]
        self.counts = [tuple(map(int, row.split(",")[1:4])) for row in self.digest_rows]
        self.report = json.loads(self.run_command("report", "--json"))


class DistrictReferences(References):
    def get_reference(self, definition):
        if (variant := definition["variant"]) not in self.by_definition:
            self.by_definition[variant] = DistrictReference(
                definition, self.directory / f"reference-{variant}"
            )
        return self.by_definition[variant]


class DistrictChecker(Checker):
    def check_tick_answer(self, request, reference):
        if request["operation"] != "table":
            yield from super().check_tick_answer(request, reference)
        elif request["answer"] != summarize_text(reference.run_command(*request["parameters"]["command"])):
            yield "P4: the table differs from the reference's"

    def check_run_answer(self, request, reference):
        answer = request["answer"]
        if request["operation"] == "report":
            # A report's removal_count omits the caught agents, which that of a digest includes.
            if answer["removal_count"] != sum(answer["exit_counts"].values()):
                yield "P2: removal_count is not the sum over the exits"
            removal_count = answer["birth_count"] - answer["remaining_count"]
            request = request | {"answer": answer | {"removal_count": removal_count}}
        if request["operation"] != "http_clearance":
            yield from super().check_run_answer(request, reference)
            return
        zones = list(answer["evacuation_zones"].values())
        for counts in (answer, *answer["modes"].values(), *zones):
            if sum(counts[key] for key in COUNT_KEYS) != counts["person_count"]:
                yield "P2: the persons do not add up"
        if {answer["person_count"], sum(zone["person_count"] for zone in zones)} != {PERSON_COUNT}:
            yield "P2: the persons are not those of the census"
        stored_count = count_persons(reference.run_command("read", "--persons", "--tick", answer["ticks"]))
        if answer["at_home_count"] + answer["present_count"] != stored_count:
            yield f"P2: the reference's state of that tick has {stored_count} persons"


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("fault_names", nargs="+", choices=FaultInjector.list_fault_names())
    arguments = parser.parse_args()
    arguments.output_directory.mkdir()
    references = DistrictReferences(arguments.output_directory)
    test_promises.Clients = DistrictClients
    entries = test_promises.record_cluster_faults(
        arguments.output_directory,
        references,
        arguments.seed,
        arguments.fault_names,
        FaultInjector,
        lambda _, clients, url: DistrictSubmitter(clients, url, [SCENARIO], LAST_TICK, ()),
    )
    violations = DistrictChecker(entries, references).list_violations()
    violations += [] if any(entry["type"] == "complete" for entry in entries) else ["progress: a timeout"]
    print(*violations, json.dumps(count_outcomes(entries)), f"{len(violations)} violations", sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
