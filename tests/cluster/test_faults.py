"""Faults of real processes while regions split and clients read, checked against the reference."""

import contextlib
import csv
import os
import random
import shutil
import signal
import threading
from pathlib import Path

import pytest
from throng_cli import EXIT_UNAVAILABLE, call_throng, run_throng, wait_until

CLIENT_COUNT = 2
LAST_TICK = 300


def issue_reads(run, seed, stop_event, history):
    """Appends (command, options, result) to `history`; most reads are near the last committed tick."""
    generator = random.Random(seed)
    tick_count = 1
    while not stop_event.is_set():
        result = call_throng("digest", run)
        history.append(("digest", [], result))
        tick_count = max(tick_count, result.stdout.count("\n") - 1)
        tick = generator.choice(
            [tick_count - 1, tick_count - 1, tick_count + 5, generator.randrange(tick_count)]
        )
        x, y = generator.uniform(0, 60), generator.uniform(0, 40)
        box = generator.choice([[], [f"--box={x:.3f},{y:.3f},-1,{x + 30:.3f},{y + 20:.3f},9"]])
        options = ["--tick", min(tick, LAST_TICK), *box]
        history.append(("read", options, call_throng("read", run, *options)))
        stop_event.wait(0.05)


@contextlib.contextmanager
def record_history(run):
    history = []
    stop_event = threading.Event()
    threads = [
        threading.Thread(target=issue_reads, args=(run, seed, stop_event, history))
        for seed in range(CLIENT_COUNT)
    ]
    for thread in threads:
        thread.start()
    try:
        yield history
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def check_history(history, reference_run, reference_digests):
    """Each response is refused as unavailable, with no output, or is exactly the reference's."""
    assert {command for command, _, result in history if result.returncode == 0} == {"digest", "read"}
    for command, options, result in history:
        if result.returncode != 0:
            assert (result.returncode, result.stdout) == (EXIT_UNAVAILABLE, ""), result.stderr
        elif command == "digest":
            assert reference_digests.startswith(result.stdout)
        else:
            assert result.stdout == run_throng("read", reference_run, *options), options


def find_busiest_node(cluster):
    status = cluster.get_status()
    node_id = max(status["nodes"], key=lambda node: node["region_count"])["id"]
    return cluster.list_processes("node")[node_id]


def pause_until_progress(cluster, run, process):
    os.kill(process["pid"], signal.SIGSTOP)
    cluster.wait_for_ticks(run, 40)
    os.kill(process["pid"], signal.SIGCONT)


def kill_node(cluster, run):
    cluster.kill_processes([find_busiest_node(cluster)])


def pause_node(cluster, run):
    pause_until_progress(cluster, run, find_busiest_node(cluster))


def destroy_two_hosts_in_turn(cluster, run):
    for host in ["host-0", "host-1"]:
        nodes = [node for node in cluster.list_processes("node") if node["host"] == host]
        cluster.kill_processes(nodes)
        for node in nodes:
            shutil.rmtree(node["data_directory"])
        cluster.wait_for_ticks(run, 20)
        cluster.restart_processes(nodes)
        cluster.wait_for_replication()


def kill_leader(cluster, run):
    cluster.kill_processes([cluster.find_leader()])


def pause_leader(cluster, run):
    pause_until_progress(cluster, run, cluster.find_leader())


def kill_node_and_leader(cluster, run):
    cluster.kill_processes([find_busiest_node(cluster), cluster.find_leader()])


def wipe_each_etcd_member(cluster, run):
    for member in cluster.list_processes("etcd"):
        cluster.kill_processes([member])
        shutil.rmtree(member["data_directory"])
        cluster.wait_for_ticks(run, 10)
        cluster.restart_processes([member])
        wait_until((Path(member["data_directory"]) / "member/wal").exists)
        cluster.wait_for_ticks(run, 30)


def restore_old_node_disk(cluster, run):
    node = find_busiest_node(cluster)
    backup = cluster.directory / "backup"
    # Temporary files may vanish during the copy. The error is raised after all other files are copied.
    with contextlib.suppress(shutil.Error):
        shutil.copytree(node["data_directory"], backup)
    cluster.wait_for_ticks(run, 40)
    cluster.kill_processes([node])
    shutil.rmtree(node["data_directory"])
    backup.rename(node["data_directory"])
    cluster.restart_processes([node])


def corrupt_node_disk(cluster, run):
    node = find_busiest_node(cluster)
    cluster.kill_processes([node])
    for path in filter(Path.is_file, Path(node["data_directory"]).rglob("*")):
        contents = bytearray(path.read_bytes())
        for offset in range(3, len(contents), 997):
            contents[offset] ^= 0x10
        path.write_bytes(contents[: len(contents) * 9 // 10])
    cluster.restart_processes([node])


def damage_world_in_use(cluster, run):
    for path in cluster.directory.rglob("worlds/*.bin"):
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))


def destroy_both_copies(cluster, run):
    nodes = [node for node in cluster.list_processes("node") if node["host"] != "host-2"]
    cluster.kill_processes(nodes)
    for node in nodes:
        shutil.rmtree(node["data_directory"])
    cluster.restart_processes(nodes)


def kill_everything(cluster, run):
    processes = cluster.list_processes()
    reported_digests = run_throng("digest", run)
    cluster.kill_processes(processes)
    cluster.restart_processes(processes)
    digests = wait_until(lambda: call_throng("digest", run).stdout)
    assert digests.startswith(reported_digests)


@pytest.mark.parametrize(
    "inject_fault",
    [
        kill_node,
        pause_node,
        destroy_two_hosts_in_turn,
        kill_leader,
        pause_leader,
        kill_node_and_leader,
        wipe_each_etcd_member,
        restore_old_node_disk,
        corrupt_node_disk,
        damage_world_in_use,
        destroy_both_copies,
        kill_everything,
    ],
)
def test_clients_see_only_the_reference(cluster, scenario, reference_run, reference_digests, inject_fault):
    run = cluster.submit_run(scenario, "--rate", 40, "--split-threshold", 40)
    with record_history(run) as history:
        cluster.wait_for_ticks(run, 40)
        inject_fault(cluster, run)
        cluster.wait_for_end(run)
    check_history(history, reference_run, reference_digests)
    cluster.wait_for_replication()
    assert run_throng("digest", run) == reference_digests
    for tick in range(0, LAST_TICK + 1, 30):
        assert run_throng("read", run, "--tick", tick) == run_throng("read", reference_run, "--tick", tick)


def test_the_scrub_replaces_damaged_copies_that_nothing_reads(cluster, scenario, reference_run):
    run = cluster.submit_run(scenario, "--split-threshold", 40, "--wait")
    region = next(csv.DictReader(run_throng("regions", run, "--tick", 150).splitlines()))
    coordinators = cluster.list_processes("coordinator")
    cluster.kill_processes(coordinators)
    cluster.restart_processes(
        [item | {"command": [*item["command"], "--scrub-interval=1"]} for item in coordinators]
    )
    cluster.wait_for_replication()
    nodes = cluster.list_processes("node")
    owner = nodes[int(region["node"])]

    def count_stored_bytes():
        return sum(path.stat().st_size for path in cluster.directory.rglob("state-*.segment"))

    damaged_byte_count = count_stored_bytes()
    for path in Path(owner["data_directory"]).rglob("*.segment"):
        with path.open("r+b", buffering=0) as file:
            for offset in range(3, path.stat().st_size, 97):
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x10]), offset)
    wait_until(lambda: "are damaged" in Path(owner["log"]).read_text())
    wait_until(lambda: count_stored_bytes() > damaged_byte_count)
    cluster.wait_for_replication()
    cluster.kill_processes([node for node in nodes if node["host"] == region["replica_host"]])
    assert run_throng("read", run, "--tick", 150) == run_throng("read", reference_run, "--tick", 150)
