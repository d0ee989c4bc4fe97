import pytest
from throng_cli import call_throng, run_throng


@pytest.mark.parametrize("command", ["reference", "run"])
def test_a_finished_run_with_a_damaged_history_is_not_read_as_a_shorter_run(scenario, tmp_path, command):
    run = tmp_path / "run"
    run_throng(command, scenario, "--ticks", 100, "--output", run)
    digests = run_throng("digest", run)
    for segment in run.rglob("history-*.segment"):
        content = bytearray(segment.read_bytes())
        content[60] ^= 1
        segment.write_bytes(content)

    result = call_throng("digest", run)
    assert (result.returncode, result.stdout) == (1, "")
    assert "is damaged in every copy from tick 0" in result.stderr
    if command == "run":
        run_throng("run", "--resume", run)
        assert run_throng("digest", run) == digests
