"""`cluster list` while a run is unreachable."""

import shutil
from pathlib import Path

import pytest
from throng_cli import call_throng, start_cluster

SCENARIO = Path(__file__).parents[1] / "cluster/venue.yaml"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README, known issue list-with-unreachable-run")
def test_an_unreachable_run_does_not_prevent_the_list(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        cluster.submit_run(SCENARIO, "--ticks", 5, "--wait")
    for name in ("nodes", "coordinators"):
        shutil.rmtree(cluster.directory / name)
    with start_cluster(tmp_path / "cluster") as cluster:
        assert call_throng("cluster", "list", "--cluster", cluster.url).returncode == 0
