from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng


def read_input_error(*arguments):
    result = call_throng(*arguments)
    assert result.returncode == EXIT_BAD_INPUT
    return result.stderr


def test_unknown_closure_gets_a_suggestion(rooms, tmp_path):
    arguments = ("reference", rooms, "--output", tmp_path / "run", "--close")
    assert "did you mean 'stairs'?" in read_input_error(*arguments, "Stair@3")
    assert "its exits are near, far" in read_input_error(*arguments, "main-entrance")


def test_unknown_command_is_named():
    assert "'simulate'" in read_input_error("simulate")
    assert "'start'" in read_input_error("cluster", "start")


def test_fork_inside_its_parent_is_refused(baseline):
    error = read_input_error("fork", baseline, "--tick", 1, "--output", baseline / "forks/first")
    assert "deleting the parent would delete the fork" in error


def test_leading_zero_is_not_octal(rooms, tmp_path):
    options = ("--split-threshold", "010", "--merge-threshold", "012", "--output", tmp_path / "run")
    assert "--merge-threshold 12 must be below --split-threshold 10" in read_input_error(
        "run", rooms, *options
    )


def write_events(rooms, path, event_count):
    events = [
        f"- {{time: {index}, {'open' if index % 2 else 'close'}: near}}\n" for index in range(event_count)
    ]
    path.write_text(rooms.read_text() + "\nevents:\n" + "".join(events))
    return path


def test_check_and_run_refuse_too_many_events(rooms, tmp_path):
    scenario = write_events(rooms, tmp_path / "events.yaml", 7000)
    line = scenario.read_text().splitlines().index("events:") + 2
    expected = f"events.yaml:{line}: the run has 7000 events"
    assert expected in read_input_error("check", scenario)
    assert expected in read_input_error("run", scenario, "--output", tmp_path / "run")
    assert not (tmp_path / "run").exists()


def test_documented_event_count_runs(rooms, tmp_path):
    scenario = write_events(rooms, tmp_path / "events.yaml", 5000)
    run_throng("check", scenario)
    run_throng("run", scenario, "--ticks", 2, "--nodes", 2, "--threads", 1, "--output", tmp_path / "run")


def test_no_library_is_loaded_from_the_current_directory(tmp_path, monkeypatch):
    (tmp_path / "libstdc++.so.6").touch()
    monkeypatch.chdir(tmp_path)
    assert call_throng("--version").returncode == 0
