"""A crash or sanitizer report of any process fails its test, even if a supervisor or a standby hides it."""

import os
import re

import pytest

# Every command compiles its scenario, and no test writes to the user's cache.
os.environ["THRONG_CACHE_DIR"] = ""

# A daemon logs the level without brackets.
CRASH_PATTERN = re.compile(r"\[critical\]|\.\d{3} critical ")


def list_crash_lines(text):
    return [line for line in text.splitlines() if CRASH_PATTERN.search(line)]


def list_crashes(directory, report_directory):
    """The crashes that the logs under `directory` show, and the sanitizer reports."""
    crashes = [path.read_text(errors="replace") for path in report_directory.iterdir()]
    for path in filter(os.path.isfile, directory.rglob("*.log")):
        crashes += [f"{path}: {line}" for line in list_crash_lines(path.read_text(errors="replace"))]
    return crashes


@pytest.fixture(autouse=True)
def find_crashes(tmp_path, tmp_path_factory, monkeypatch):
    """A test that provokes a crash calls the result, which reports each crash once."""
    report_directory = tmp_path_factory.mktemp("sanitizer-reports")
    for name in ("ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"):
        monkeypatch.setenv(name, f"{os.environ.get(name, '')} log_path={report_directory}/report")
    reported_crashes = set()

    def find_new_crashes():
        crashes = set(list_crashes(tmp_path, report_directory)) - reported_crashes
        reported_crashes.update(crashes)
        return sorted(crashes)

    yield find_new_crashes
    if crashes := find_new_crashes():
        pytest.fail("\n".join(crashes), pytrace=False)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """For daemons that write to the test's own standard error."""
    report = yield
    if report.when == "call" and report.passed and (lines := list_crash_lines(report.capstderr)):
        report.outcome, report.longrepr = "failed", "\n".join(lines)
    return report


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Spreads the long tests of promises/ over the start of each worker's share under --dist worksteal."""
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    ordered = sorted(items, key=lambda item: item.path.parent.name != "promises")
    items[:] = [item for worker in range(worker_count) for item in ordered[worker::worker_count]]
