"""`cluster list` while a run is unreachable."""

import shutil
from pathlib import Path

from throng_cli import run_throng, start_cluster

SCENARIO = Path(__file__).parent / "venue.yaml"


def test_an_unreachable_run_does_not_prevent_the_list(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        cluster.submit_run(SCENARIO, "--ticks", 5, "--wait")
        expected_list = run_throng("cluster", "list", "--cluster", cluster.url)
    for name in ("nodes", "coordinators"):
        shutil.rmtree(cluster.directory / name)
    with start_cluster(tmp_path / "cluster") as cluster:
        assert run_throng("cluster", "list", "--cluster", cluster.url) == expected_list
