"""Runs the verification cases and writes the results page."""

import argparse
import inspect
import os
import sys
import textwrap
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from string import Template

from verification.cases import CASES
from verification.peer import describe_peer, run_peer
from verification.results import Case, Check, Results
from verification.scenario import ROOT, Runner

IMAGE_DIRECTORY = "images/verification"


def format_row(check: Check) -> str:
    status = "pass" if check.is_passed else "**miss**"
    return f"| {check.quantity} | {check.result} | {check.criterion} | {status} |"


def format_case(case: Case, results: Results, output_directory: Path) -> str:
    """Also saves the figure of `results`."""
    lines = [f"## {case.title}", "", textwrap.fill(inspect.getdoc(case.run) or "", 110), ""]
    lines += [
        "| Quantity | Result | Criterion | |",
        "| --- | --- | --- | --- |",
        *map(format_row, results.checks),
    ]
    if results.figure is not None:
        path = f"{IMAGE_DIRECTORY}/{case.get_name()}.png"
        results.figure.savefig(output_directory / path, dpi=80, metadata={"Software": None})
        lines += ["", f"![{case.title}]({path})"]
    return "\n".join(lines)


def write_page(cases: list[Case], runner: Runner, output_directory: Path) -> None:
    (output_directory / IMAGE_DIRECTORY).mkdir(parents=True, exist_ok=True)
    sections = []
    checks: list[tuple[Case, Check]] = []
    for case in cases:
        results = case.compute_results(runner)
        print(case.title, *map(format_row, results.checks), sep="\n", file=sys.stderr)
        sections.append(format_case(case, results, output_directory))
        checks += [(case, check) for check in results.checks]
    misses = [
        f"| {case.title} | {check.quantity} | {check.result} | {check.criterion} |"
        for case, check in checks
        if not check.is_passed
    ]
    header = ["| Case | Quantity | Result | Criterion |", "| --- | --- | --- | --- |"]
    page = Template((Path(__file__).parent / "page.md.in").read_text(encoding="utf-8")).substitute(
        pass_count=len(checks) - len(misses),
        check_count=len(checks),
        seed_count=len(runner.seeds),
        peer=describe_peer(),
        misses="\n".join(header + misses) if misses else "None.",
        sections="\n\n".join(sections),
    )
    (output_directory / "verification.md").write_text(page, encoding="utf-8")


def main() -> None:
    names = [case.get_name() for case in CASES]
    parser = argparse.ArgumentParser(prog="scripts/verify", description=__doc__)
    parser.add_argument(
        "--case", action="append", choices=names, metavar="NAME", help=f"one of {', '.join(names)}"
    )
    parser.add_argument(
        "--output", type=Path, help="default: docs, or output/verification with other options"
    )
    parser.add_argument("--seeds", type=int, default=10, choices=range(1, 1001), metavar="N")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--no-peer", action="store_true", help="skip JuPedSim, which takes most of the time")
    arguments = parser.parse_args()
    is_complete = (
        not arguments.case and not arguments.no_peer and arguments.seeds == parser.get_default("seeds")
    )
    output_directory = arguments.output or ROOT / ("docs" if is_complete else "output/verification")
    seeds = range(1, arguments.seeds + 1)
    with ProcessPoolExecutor(arguments.jobs, get_context("spawn")) as processes:
        peer = None if arguments.no_peer else Runner(seeds, arguments.jobs, partial(run_peer, processes))
        cases = [case for case in CASES if case.get_name() in (arguments.case or names)]
        write_page(cases, Runner(seeds, arguments.jobs, peer=peer), output_directory)
    print(output_directory / "verification.md")


if __name__ == "__main__":
    main()
