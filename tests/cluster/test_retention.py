from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng


def measure_state_bytes(run):
    return sum(segment.stat().st_size for segment in run.rglob("state-*.segment"))


def test_retention_thins_old_ticks_and_keeps_reports_and_forks(scenario, tmp_path):
    whole, thinned, fork, closed = (tmp_path / name for name in ("whole", "thinned", "fork", "closed"))
    run_throng("run", scenario, "--output", whole)
    run_throng("run", scenario, "--output", thinned, "--retain-ticks", 20, "--rate", 200)
    assert measure_state_bytes(thinned) < measure_state_bytes(whole) / 2
    assert run_throng("digest", thinned) == run_throng("digest", whole)
    assert run_throng("report", thinned, "--json") == run_throng("report", whole, "--json")
    for tick in (0, 100, 287):
        assert run_throng("read", thinned, "--tick", tick) == run_throng("read", whole, "--tick", tick)
    result = call_throng("read", thinned, "--tick", 101)
    assert result.returncode == EXIT_BAD_INPUT
    assert "only multiples of 10 remain" in result.stderr

    run_throng("fork", thinned, "--tick", 100, "--close", "north", "--output", fork)
    run_throng("reference", scenario, "--output", closed, "--close", "north@10")
    assert run_throng("digest", fork) == run_throng("digest", closed)
    assert run_throng("read", fork, "--tick", 50) == run_throng("read", closed, "--tick", 50)
