"""Copies and backups of a local cluster's directory."""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
import urllib.request

import pytest
from daemons import reserve_ports, start_daemon
from throng_cli import (
    EXIT_UNAVAILABLE,
    LocalCluster,
    call_throng,
    is_running,
    run_throng,
    start_cluster,
    wait_until,
)

SIZE_OPTIONS = ["--nodes", 2, "--threads", 1]
# sockaddr_un::sun_path, all of which names an abstract socket.
ABSTRACT_ADDRESS_SIZE = 108


def copy_directory(source, target, option="-a"):
    """Keeps etcd's preallocated files sparse."""
    subprocess.run(["cp", option, "--sparse=always", source, target], check=True)


def read_ports(directory):
    return set(json.loads((directory / "cluster.json").read_text())["ports"])


def list_run_states(cluster):
    return [(run["run"], run["state"]) for run in wait_until(lambda: cluster.get_status().get("runs"))]


def test_commands_for_a_copy_do_not_reach_the_original(tmp_path, scenario):
    with start_cluster(tmp_path / "original", *SIZE_OPTIONS) as original:
        run_id = original.submit_run(scenario, "--ticks", 5, "--wait").rpartition("/")[2]
    copy_directory(tmp_path / "original", tmp_path / "copy")
    with start_cluster(tmp_path / "original") as original:
        digests = run_throng("digest", f"{original.url}/runs/{run_id}")
        for command in (["list"], ["drain", "--node", 0, "--undo"]):
            assert call_throng("cluster", *command, "--dir", tmp_path / "copy").returncode == EXIT_UNAVAILABLE
        with start_cluster(tmp_path / "copy") as copy:
            run_throng("cluster", "delete", f"{copy.url}/runs/{run_id}")
            assert run_throng("digest", f"{original.url}/runs/{run_id}") == digests
            wait_until(lambda: not list(copy.directory.glob("nodes/*/runs/*/*.segment")))


@contextlib.contextmanager
def start_abandoned_cluster(directory):
    """Starts a cluster without `cluster down`, and checks that its processes end."""
    cluster = LocalCluster(directory, run_throng("cluster", "up", "--dir", directory, *SIZE_OPTIONS).strip())
    processes = cluster.list_processes()
    try:
        yield cluster
        wait_until(lambda: not any(is_running(process["pid"]) for process in processes), 60)
    except BaseException:
        cluster.kill_processes([process for process in processes if is_running(process["pid"])])
        raise


def test_a_directory_that_was_moved_while_running_stores_its_own_runs(tmp_path, scenario):
    with start_abandoned_cluster(tmp_path / "original") as original:
        original.directory.rename(tmp_path / "moved")
        with start_cluster(tmp_path / "moved") as moved:
            moved.submit_run(scenario, "--ticks", 5, "--wait")
    assert list(moved.directory.glob("nodes/*/runs/*/*.segment"))
    assert not list(original.directory.glob("nodes/*/runs/*"))


def test_a_backup_that_replaces_a_running_cluster_keeps_its_runs(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 5, "--wait")
        digests = run_throng("digest", run)
    run_id = run.rpartition("/")[2]
    copy_directory(tmp_path / "cluster", tmp_path / "backup")
    with start_abandoned_cluster(tmp_path / "cluster") as cluster:
        run_throng("cluster", "delete", f"{cluster.url}/runs/{run_id}")
        wait_until(lambda: not list(cluster.directory.glob("nodes/*/runs/*/*.segment")))
        cluster.directory.rename(tmp_path / "replaced")
        (tmp_path / "backup").rename(cluster.directory)
        with start_cluster(tmp_path / "cluster") as restored:
            assert run_throng("digest", f"{restored.url}/runs/{run_id}") == digests


def test_a_copy_takes_no_port_of_a_stopped_original(tmp_path):
    with start_cluster(tmp_path / "original", *SIZE_OPTIONS):
        pass
    copy_directory(tmp_path / "original", tmp_path / "copy")
    with start_cluster(tmp_path / "copy"):
        assert not read_ports(tmp_path / "copy") & read_ports(tmp_path / "original")


@contextlib.contextmanager
def create_earlier_cluster(directory):
    """Creates a stopped cluster without a cluster ID, as earlier releases stored it, and yields its ports."""
    with start_cluster(directory, *SIZE_OPTIONS):
        pass
    with contextlib.ExitStack() as stack:
        path = directory / "cluster.json"
        config = json.loads(path.read_text())
        del config["cluster_id"]
        config["ports"] = [reserve_ports(stack, 1) for _ in config["ports"]]
        path.write_text(json.dumps(config))
        yield set(config["ports"])


@pytest.mark.parametrize("copy_option", ["-a", "-r"])
def test_only_the_original_of_an_earlier_release_keeps_its_ports(tmp_path, copy_option):
    with create_earlier_cluster(tmp_path / "original") as ports:
        copy_directory(tmp_path / "original", tmp_path / "copy", copy_option)
        with start_cluster(tmp_path / "copy"):
            assert not read_ports(tmp_path / "copy") & ports
        with start_cluster(tmp_path / "original"):
            assert read_ports(tmp_path / "original") == ports


@pytest.mark.parametrize("has_cluster_id", [False, True])
def test_a_starting_copy_never_reserves_a_port_of_the_original(tmp_path, has_cluster_id):
    with create_earlier_cluster(tmp_path / "original") as ports:
        path = tmp_path / "original/cluster.json"
        if has_cluster_id:
            path.write_text(json.dumps(json.loads(path.read_text()) | {"cluster_id": "original"}))
        copy_directory(tmp_path / "original", tmp_path / "copy")
        has_started = threading.Event()

        def reserve_original_ports():
            """Repeatedly takes the locks of the reservations, and raises OSError if the copy holds one."""
            while not has_started.is_set() and read_ports(tmp_path / "copy") == ports:
                for port in 100 * list(ports):
                    with socket.socket(socket.AF_UNIX) as lock:
                        lock.bind(f"\0throng-port-{port}".ljust(ABSTRACT_ADDRESS_SIZE, "\0"))

        with concurrent.futures.ThreadPoolExecutor() as pool:
            reservations = pool.submit(reserve_original_ports)
            try:
                with start_cluster(tmp_path / "copy"):
                    assert not read_ports(tmp_path / "copy") & ports
            finally:
                has_started.set()
            reservations.result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue E1")
def test_a_plain_copy_that_an_earlier_release_has_started_gets_new_ports(tmp_path):
    with create_earlier_cluster(tmp_path / "original") as ports:
        copy_directory(tmp_path / "original", tmp_path / "copy", "-r")
        # A start appends to every log. File times advance in steps of up to 10 ms.
        time.sleep(0.02)
        for log in (tmp_path / "copy/logs").iterdir():
            log.touch()
        with start_cluster(tmp_path / "copy"):
            assert not read_ports(tmp_path / "copy") & ports


def test_a_node_of_another_local_cluster_is_refused(tmp_path):
    with (
        start_cluster(tmp_path / "first", *SIZE_OPTIONS) as first,
        start_cluster(tmp_path / "second", "--nodes", 3, "--threads", 1) as second,
    ):
        node = second.list_processes("node")[2]
        second.kill_processes([node])
        # As when the first cluster has taken the ports of the second one's crashed coordinators.
        index = node["command"].index("--coordinators") + 1
        node["command"][index] = first.list_processes("node")[0]["command"][index]
        second.restart_processes([node])
        log = first.directory / f"logs/coordinator-{first.find_leader()['id']}.log"
        wait_until(lambda: "local cluster of another directory" in log.read_text())
        assert [node["id"] for node in wait_until(lambda: first.get_status().get("nodes"))] == [0, 1]


def test_a_standby_names_no_leader_that_it_has_not_seen_write(tmp_path):
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster, contextlib.ExitStack() as stack:
        command = cluster.list_processes("coordinator")[0]["command"]
        cluster.kill_processes(cluster.list_processes("coordinator"))
        port = reserve_ports(stack, 2)
        url = f"http://127.0.0.1:{port + 1}"
        arguments = ["--etcd", command[command.index("--etcd") + 1], "--data-dir", tmp_path / "standby"]
        arguments += ["--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 1}"]
        start_daemon(stack, "coordinator", *arguments)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def fetch_leader_url():
            with contextlib.suppress(OSError):
                return json.load(opener.open(f"{url}/leader", timeout=60))["leader_url"]

        assert wait_until(fetch_leader_url) == url


def test_a_backup_of_running_members_starts_from_the_most_recent_one(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster:
        run = cluster.submit_run(scenario, "--rate", 1)
    for member in (0, 1):
        copy_directory(cluster.directory / f"etcd/{member}", tmp_path / f"backup-{member}")
    with start_cluster(tmp_path / "cluster") as cluster:
        run_throng("cluster", "cancel", f"{cluster.url}/runs/{run.rpartition('/')[2]}")
        run_id = cluster.submit_run(scenario, "--ticks", 5, "--wait").rpartition("/")[2]
        expected_states = list_run_states(cluster)
        cluster.submit_run(scenario, "--ticks", 1, "--name", "last-backed-up-write")
        database = cluster.directory / "etcd/2/member/snap/db"
        wait_until(lambda: b"last-backed-up-write" in database.read_bytes())
    for member in (0, 1):
        shutil.rmtree(cluster.directory / f"etcd/{member}")
        (tmp_path / f"backup-{member}").rename(cluster.directory / f"etcd/{member}")
    with start_cluster(tmp_path / "cluster") as cluster:
        assert list_run_states(cluster)[:2] == expected_states
        assert expected_states[1] == (run_id, "finished")


def test_recovery_keeps_etcd_when_a_node_does_not_start(tmp_path, scenario):
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster:
        run = cluster.submit_run(scenario, "--rate", 1)
        cluster.kill_processes(cluster.list_processes("etcd")[:1])
        wait_until(lambda: call_throng("cluster", "cancel", run).returncode == 0)
    node_directory = cluster.directory / "nodes/1"
    node_directory.rename(tmp_path / "unmounted")
    node_directory.symlink_to(tmp_path / "disk")
    assert call_throng("cluster", "recover", "--dir", cluster.directory).returncode != 0
    (tmp_path / "unmounted").rename(tmp_path / "disk")
    with start_cluster(tmp_path / "cluster") as cluster:
        assert list_run_states(cluster) == [(run.rpartition("/")[2], "cancelled")]
    assert not list(cluster.directory.glob("etcd/*/member.replaced"))


def test_a_restart_keeps_a_port_that_a_killed_process_releases_late(tmp_path):
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster:
        url = cluster.url

    def create_listener():
        # A killed coordinator can release its port after its lock, for which `cluster down` waits.
        with contextlib.suppress(OSError):
            return socket.create_server(("127.0.0.1", int(url.rpartition(":")[2])))

    with wait_until(create_listener) as listener:
        threading.Timer(0.5, listener.close).start()
        with start_cluster(tmp_path / "cluster") as cluster:
            assert cluster.url == url


def test_a_restart_replaces_a_killed_process_that_releases_its_lock_late(tmp_path):
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster:
        cluster.kill_processes(cluster.list_processes("node"))
        with (
            open(cluster.directory / "locks/node-0", "w") as lock,
            concurrent.futures.ThreadPoolExecutor() as executor,
        ):
            fcntl.lockf(lock, fcntl.LOCK_EX)
            restart = executor.submit(run_throng, "cluster", "up", "--dir", cluster.directory, timeout=None)
            # Node 1 starts after the lock of node 0 has been tested.
            wait_until(lambda: cluster.list_processes("node")[1]["pid"])
            lock.close()
            restart.result()
        assert all(process["pid"] for process in cluster.list_processes())


@contextlib.contextmanager
def hold_lock_in_killed_process(lock_path):
    """A process takes the lock and gets SIGKILL. Its tracer delays its exit until the context ends."""
    ptrace_seize, ptrace_detach, ptrace_o_traceexit = 0x4206, 17, 0x40
    ptrace = ctypes.CDLL(None).ptrace
    ptrace.argtypes = [ctypes.c_long] * 4
    script = (
        "import fcntl, sys; file = open(sys.argv[1], 'w'); fcntl.lockf(file, fcntl.LOCK_EX); input('\\n')"
    )
    command = [sys.executable, "-c", script, lock_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        assert ptrace(ptrace_seize, process.pid, 0, ptrace_o_traceexit) == 0
        process.kill()
        os.waitpid(process.pid, 0)
        try:
            yield
        finally:
            ptrace(ptrace_detach, process.pid, 0, 0)


def test_a_restart_replaces_a_killed_process_without_which_the_cluster_is_ready(tmp_path):
    with start_cluster(tmp_path / "cluster", *SIZE_OPTIONS) as cluster:
        cluster.kill_processes(cluster.list_processes("coordinator")[:1])
        with concurrent.futures.ThreadPoolExecutor() as executor:
            with hold_lock_in_killed_process(cluster.directory / "locks/coordinator-0"):
                restart = executor.submit(run_throng, "cluster", "up", "--dir", cluster.directory)
                concurrent.futures.wait([restart], timeout=5)
            restart.result()
        assert all(process["pid"] for process in cluster.list_processes())
