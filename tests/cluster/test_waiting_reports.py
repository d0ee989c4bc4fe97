import json
import subprocess

from throng_cli import EXIT_BAD_INPUT, call_throng, make_command, run_throng


def start_command(*arguments):
    return subprocess.Popen(make_command(*arguments, "--wait", "--json"), stdout=subprocess.PIPE, text=True)


def test_reports_that_follow_runs_equal_those_made_afterwards(cluster, scenario):
    baseline = cluster.submit_run(scenario, "--rate", 100)
    cluster.wait_for_ticks(baseline, 1)
    variant = run_throng("fork", baseline, "--tick", 0, "--close", "north", "--rate", 100).strip()
    with (
        start_command("report", baseline) as report,
        start_command("compare", baseline, variant) as comparison,
    ):
        cluster.wait_for_ticks(baseline, 100)
        cluster.kill_processes([cluster.find_leader()])
        report_text, comparison_text = report.communicate()[0], comparison.communicate()[0]
    assert json.loads(report_text)["finished"]
    assert json.loads(report_text)["peak_density"] > 0
    assert report_text == run_throng("report", baseline, "--json")
    assert comparison_text == run_throng("compare", baseline, variant, "--json")


def test_a_waiting_comparison_ends_with_a_cancellation_or_an_unknown_run(cluster, scenario, reference_run):
    run = cluster.submit_run(scenario, "--rate", 1)
    cluster.wait_for_ticks(run, 1)
    unknown_run = f"{cluster.url}/runs/0123456789abcdef"
    assert call_throng("compare", run, unknown_run, "--wait").returncode == EXIT_BAD_INPUT
    with start_command("compare", reference_run, run) as comparison:
        run_throng("cluster", "cancel", run)
        comparison_text = comparison.communicate()[0]
    assert comparison_text == run_throng("compare", reference_run, run, "--json")
