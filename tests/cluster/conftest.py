import shutil
from pathlib import Path

import pytest
from throng_cli import run_throng, start_cluster


@pytest.fixture(scope="session")
def scenario():
    return Path(__file__).with_name("venue.yaml")


@pytest.fixture(scope="session")
def reference_run(scenario, tmp_path_factory):
    directory = tmp_path_factory.mktemp("reference") / "run"
    run_throng("reference", scenario, "--output", directory, "--threads", 2)
    return directory


@pytest.fixture(scope="session")
def reference_digests(reference_run):
    return run_throng("digest", reference_run)


@pytest.fixture
def cluster(tmp_path):
    """Six nodes on three hosts."""
    with start_cluster(tmp_path / "cluster", "--nodes", 6, "--hosts", 3, "--threads", 2) as started:
        yield started
    shutil.rmtree(started.directory / "etcd")


@pytest.fixture(scope="session")
def long_scenario(scenario, tmp_path_factory):
    """Busy for 1,200 ticks, so that it still runs when a test acts on it, on a loaded machine too."""
    path = tmp_path_factory.mktemp("long") / "scenario.yaml"
    text = scenario.read_text().replace("duration: 30", "duration: 120")
    path.write_text(text.replace("count: 300, start: 2, end: 20", "count: 1800, start: 2, end: 110"))
    return path
