from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from throng_cli import run_throng


def test_a_fork_skips_a_segment_that_disappears_after_the_listing(scenario: Path, tmp_path: Path) -> None:
    parent, fork = tmp_path / "parent", tmp_path / "fork"
    run_throng("run", scenario, "--ticks", 60, "--nodes", 2, "--threads", 1, "--output", parent)
    (directory,) = parent.glob("nodes/0/runs/*")
    segments = [directory / f"state-{number:06}.segment" for number in range(100, 400)]
    for segment in segments:
        segment.touch()
    first_link = fork / segments[0].relative_to(parent)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_throng, "fork", parent, "--tick", 50, "--output", fork)
        while not first_link.exists() and not future.done():
            pass
        for segment in reversed(segments):
            segment.unlink()
        future.result()
    assert run_throng("digest", fork) == run_throng("digest", parent)
