"""Coordinators that lack the memory for a run. The sanitizers do not work with a preloaded library."""

import re
import subprocess
from pathlib import Path

import pytest
from throng_cli import generate_city, start_cluster, wait_until

# In a coordinator, only the model of the city's streets has a larger array.
ALLOCATOR_SOURCE = """
#include <cstdlib>
#include <new>
void* operator new(std::size_t size) {
  if (size > 300000) throw std::bad_alloc();
  return std::malloc(size);
}
"""


@pytest.mark.parametrize("has_healthy_standby", [True, False])
def test_a_run_fails_only_if_every_coordinator_lacks_memory(tmp_path, monkeypatch, has_healthy_standby):
    library = tmp_path / "allocator.so"
    command = ["c++", "-shared", "-fPIC", "-o", library, "-x", "c++", "-"]
    subprocess.run(command, input=ALLOCATOR_SOURCE, text=True, check=True)
    scenario = generate_city(tmp_path / "city", 5_000_000, 1)
    scenario.write_text(re.sub(r"count: \d+", "count: 5", scenario.read_text()))
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--rate", 2)
        cluster.wait_for_ticks(run, 2)
        coordinators = cluster.list_processes("coordinator")
        cluster.kill_processes(coordinators)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            cluster.restart_processes(coordinators[1:])
        logs = [Path(process["log"]) for process in coordinators]
        wait_until(lambda: any(re.search("out of memory|bad_alloc", log.read_text()) for log in logs))
        if has_healthy_standby:
            cluster.restart_processes(coordinators[:1])
            cluster.wait_for_ticks(run, 10)
        else:
            with pytest.raises(RuntimeError, match="the run failed: std::bad_alloc"):
                cluster.wait_for_end(run)
