"""Runs the quick verification cases, with the seeds of the published results."""

import subprocess

import pytest

from verification.cases import CASES
from verification.scenario import RECORDER, ROOT, Runner

# The misses that docs/verification.md states, as (case, quantity).
KNOWN_MISSES = {
    ("rimea_5", "Runs of 400 with a larger error"),
    ("imo_4", "Flow (1/s) without `flow_limit`"),
}


@pytest.mark.parametrize("case", [case for case in CASES if case.is_quick], ids=lambda case: case.get_name())
def test_case_meets_its_criteria(case):
    checks = case.compute_results(Runner(range(1, 11), job_count=2)).checks
    assert checks
    misses = [check for check in checks if not check.is_passed]
    assert [check for check in misses if (case.get_name(), check.quantity) not in KNOWN_MISSES] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/verification.md lists this miss")
@pytest.mark.parametrize(("case_name", "quantity"), sorted(KNOWN_MISSES))
def test_known_miss_meets_its_criterion(case_name, quantity):
    (case,) = (case for case in CASES if case.get_name() == case_name)
    checks = case.compute_results(Runner(range(1, 11), job_count=2)).checks
    (check,) = (check for check in checks if check.quantity == quantity)
    assert check.is_passed


# MATSim 1148.
def test_ten_fresh_processes_give_identical_output():
    document = (ROOT / "tests/golden/scenario.yaml").read_bytes()
    outputs = {subprocess.check_output([RECORDER, "1"], input=document) for _ in range(10)}
    assert len(outputs) == 1
    assert outputs != {b""}
