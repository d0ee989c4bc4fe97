from throng_cli import call_throng


def read_input_error(*arguments):
    result = call_throng(*arguments)
    assert result.returncode == 2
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
