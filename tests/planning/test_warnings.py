import json

import pytest
from throng_cli import call_throng, run_throng

ROOM = {
    "levels": [{"id": "ground", "walkable": "POLYGON ((0 0, 8 0, 8 10, 0 10, 0 0))"}],
    "exits": [{"id": "east", "area": "POLYGON ((7 4, 8 4, 8 6, 7 6, 7 4))"}],
    "groups": [{"id": "visitors", "positions": [[1, 5]]}],
}
LATE_CLOSURE = "--close east@1000 has no effect on 'east': the run ends at"


def write_scenario(directory, **sections):
    path = directory / "room.json"
    path.write_text(json.dumps(ROOM | sections))
    return path


def test_check_and_runs_name_a_likely_mistake(tmp_path):
    scenario = write_scenario(tmp_path, doors=[{"id": "gate", "line": [[4, 1], [4, 10]]}])
    checked = call_throng("check", scenario)
    assert "is valid, with 1 warning\n" in checked.stdout
    for result in (checked, call_throng("reference", scenario, "--output", tmp_path / "run")):
        assert result.returncode == 0
        assert "room.json:1: 'gate': the line ends at (4, 1)" in result.stderr


@pytest.mark.parametrize("command", ["reference", "run", "study"])
def test_closure_after_the_end_is_reported(tmp_path, command):
    result = call_throng(
        command, write_scenario(tmp_path), "--close", "east@1000", "--output", tmp_path / "run"
    )
    assert result.returncode == 0
    assert result.stderr.count(LATE_CLOSURE) == 1


def test_only_late_closures_of_a_fork_are_reported(tmp_path):
    run_throng("reference", write_scenario(tmp_path), "--output", tmp_path / "run")
    for closure, is_late in (("east@1000", True), ("east@2", False)):
        result = call_throng(
            "fork", tmp_path / "run", "--tick", 5, "--close", closure, "--output", tmp_path / closure
        )
        assert result.returncode == 0
        assert ("has no effect" in result.stderr) == is_late


def test_a_study_says_which_events_never_happened(tmp_path):
    variants = ["--variant", "east@1000", "--variant", "east@1,open:east@2,east@900", "--variant", "east@1"]
    text = run_throng(
        "study", write_scenario(tmp_path), *variants, "--seeds", 2, "--output", tmp_path / "study"
    )
    study = json.loads((tmp_path / "study/study.json").read_text())
    assert [variant["late_events"] for variant in study["variants"]] == [
        [{"kind": "closure", "event": "east@1000", "run_count": 2}],
        [{"kind": "closure", "event": "east@900", "run_count": 2}],
        [],
    ]
    for output in (text, (tmp_path / "study/study.html").read_text()):
        assert "the closure east@1000 never happened. The study does not test this variant." in output
        assert "2 runs evacuated; the closure east@900 never happened" in output
        assert output.count("does not test") == 1


def test_a_study_counts_the_runs_that_end_before_an_event(tmp_path):
    groups = [{"id": "visitors", "positions": [[1, 5]], "start_delay": {"uniform": [0, 100]}}]
    options = ["--close", "east@50", "--seeds", 10, "--output", tmp_path / "study"]
    text = run_throng("study", write_scenario(tmp_path, groups=groups), *options)
    (variant,) = json.loads((tmp_path / "study/study.json").read_text())["variants"]
    run_count = variant["end_reasons"]["evacuated"]
    assert 0 < run_count < 10
    assert f"the closure east@50 did not happen in {run_count} of 10 runs." in text
    assert "does not test" not in text


def test_a_report_and_a_comparison_mark_a_closure_that_never_happened(tmp_path):
    run = tmp_path / "run"
    events = ["--close", "east@1", "--open", "east@2", "--close", "east@1000"]
    run_throng("reference", write_scenario(tmp_path), *events, "--output", run)
    for command in (["report", run], ["compare", run, run]):
        assert "closed: east@1, east@1000 (never happened" in run_throng(*command, "--html")
