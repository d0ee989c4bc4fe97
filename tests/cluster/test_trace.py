"""THRONG_TRACE_DIR, and the tables of benchmarks/trace_report.py."""

import re
import subprocess
import sys
from pathlib import Path

from throng_cli import run_throng, start_cluster, wait_until

REPORT_SCRIPT = Path(__file__).parents[2] / "benchmarks" / "trace_report.py"


def test_a_traced_run_has_the_same_digests_and_a_report(tmp_path, scenario, reference_digests, monkeypatch):
    trace_directory = tmp_path / "traces"
    monkeypatch.setenv("THRONG_TRACE_DIR", str(trace_directory))
    monkeypatch.setenv("THRONG_MESSAGE_DELAY_US", "5000")

    def read_complete_report():
        command = [sys.executable, REPORT_SCRIPT, *trace_directory.iterdir()]
        report = subprocess.run(command, text=True, capture_output=True).stdout
        return report if "Critical path" in report else None

    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--hosts", 3, "--threads", 2) as cluster:
        run = cluster.submit_run(scenario, "--split-threshold", 50, "--wait")
        assert run_throng("digest", run) == reference_digests
        report = wait_until(read_complete_report)
    assert "| Wall: waiting for peers |" in report
    median_transit_ms = float(re.search(r"\| Message in transit, ms \| \d+ \| \S+ \| (\S+)", report)[1])
    assert median_transit_ms >= 2
    assert float(re.search(r"\| computing \| (\S+)", report)[1]) > 0
