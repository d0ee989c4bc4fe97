"""Faults for a lasting local cluster. Each `inject_NAME` method injects one fault and ends it again."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import disks
from check import get_export_interval, make_export_arguments, summarize_export_file
from clients import PROGRESS_TIMEOUT_S, Clients
from record import Record
from throng_cli import is_running, run_throng, wait_until

PROGRESS_TICK_COUNT = 10
MAX_WINDOW_TICKS = 128
OUTAGE_S = 3


def adapt_command(process):
    """Gives `process` its own world files, which it loses with its disk, as on real machines.

    Every second node gets worker threads, with which it steps and abandons ticks concurrently.
    """
    command = list(process["command"])
    if "--world-dir" in command:
        del command[command.index("--world-dir") : command.index("--world-dir") + 2]
    if process["role"] == "node":
        command[command.index("--threads") + 1] = str(1 + process["id"] % 2)
    return process | {"command": command}


class FaultInjector:
    def __init__(self, cluster, clients, references, seed):
        self.cluster = cluster
        self.clients = clients
        self.references = references
        self.generator = random.Random(seed)
        self.cleanup = contextlib.ExitStack()
        self.scratch_directory = Path(tempfile.mkdtemp(dir=cluster.directory.parent))
        # These hosts' copies may stay damaged until a read or `wait_for_scrub` finds the flipped bits.
        self.damaged_hosts = set()

    @classmethod
    def list_fault_names(cls):
        return [name.removeprefix("inject_") for name in vars(cls) if name.startswith("inject_")]

    def run_fault(self, name):
        """Raises TimeoutError if commits or the second copies do not return."""
        time.sleep(self.generator.random())
        start, error = time.time(), None
        try:
            getattr(self, f"inject_{name}")()
            self.wait_for_progress()
            self.wait_for_processes()
        except TimeoutError:
            status = self.cluster.get_status()
            stopped = [(item["role"], item["id"]) for item in status.pop("processes") if not item["pid"]]
            error = f"timeout; not running: {stopped}; status: {status}"
            raise
        finally:
            self.clients.record.add_entry("fault", start, name=name, error=error)

    def poll_status(self, get_result):
        def poll():
            status = self.cluster.get_status()
            return ("runs" in status and get_result(status)) or time.sleep(0.1)

        return wait_until(poll, PROGRESS_TIMEOUT_S)

    def wait_for_progress(self):
        """Waits until a run that is not recovering has advanced beyond every tick reported so far."""
        initial_counts = {run.id: run.tick_count for run in self.clients.runs}

        def has_advanced(status):
            for run in status["runs"]:
                if run["state"] == "running" and not run["is_recovering"]:
                    count = run["committed_tick_count"]
                    first_count = first_counts.setdefault(run["run"], count)
                    if count >= max(first_count, initial_counts.get(run["run"], 0)) + PROGRESS_TICK_COUNT:
                        return True
            return False

        first_counts = {}
        self.poll_status(has_advanced)

    def wait_for_processes(self):
        self.poll_status(lambda status: all(process["pid"] for process in status["processes"]))

    def wait_for_copies(self):
        self.poll_status(
            lambda status: (
                status["under_replicated_record_count"] == 0
                and not status["is_audit_pending"]
                and all(node["state"] != "unreachable" for node in status["nodes"])
            )
        )

    def get_running_run(self):
        return self.poll_status(
            lambda status: next((run for run in status["runs"] if run["state"] == "running"), None)
        )

    def choose_process(self, role):
        return self.generator.choice(self.cluster.list_processes(role))

    def choose_hosts(self, host_count):
        """The nodes of `host_count` hosts."""
        nodes = self.cluster.list_processes("node")
        hosts = self.generator.sample(sorted({node["host"] for node in nodes}), host_count)
        return [node for node in nodes if node["host"] in hosts]

    @contextlib.contextmanager
    def keep_killed(self, processes):
        self.cluster.kill_processes(processes)
        yield
        processes = self.generator.sample(processes, len(processes))
        self.cluster.restart_processes(list(map(adapt_command, processes)))

    @contextlib.contextmanager
    def keep_paused(self, processes):
        for process in processes:
            os.kill(process["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for process in processes:
                if is_running(process["pid"]):
                    os.kill(process["pid"], signal.SIGCONT)

    @contextlib.contextmanager
    def restore_old_disks(self, processes):
        """Copies the processes' disks, runs the block, and restarts the processes on the copies."""
        backup_directory = Path(tempfile.mkdtemp(dir=self.scratch_directory))
        with self.keep_paused(processes):
            time.sleep(0.05)
            for process in processes:
                shutil.copytree(process["data_directory"], backup_directory / str(process["id"]))
        yield
        with self.keep_killed(processes):
            for process in processes:
                disks.replace_contents(process["data_directory"], backup_directory / str(process["id"]))
        shutil.rmtree(backup_directory)

    def restart_with_empty_disks(self, processes):
        with self.keep_killed(processes):
            for process in processes:
                disks.replace_contents(process["data_directory"])

    def make_run_directory(self, run, nodes):
        """A run directory whose records are those on the disks of `nodes` at one instant.

        A live disk would not do: a node may replace a repair segment while the audit reads it.
        """
        directory = Path(tempfile.mkdtemp(dir=self.scratch_directory))
        reference_directory = self.references.get_reference(run.definition).directory
        manifest = json.loads((reference_directory / "run.json").read_text())
        manifest.pop("checksum")
        manifest |= {"run": run.id, "is_reference": False, "ancestors": run.ancestors}
        (directory / "run.json").write_text(json.dumps(manifest))
        shutil.copy(reference_directory / "catalog.bin", directory)
        (directory / "nodes").mkdir()
        sources = {node["id"]: node["data_directory"] for node in nodes}
        run_ids = [run.id, *(ancestor["run"] for ancestor in run.ancestors)]
        wait_until(lambda: disks.copy_runs(sources, run_ids, directory / "nodes"), PROGRESS_TIMEOUT_S)
        return directory

    def audit_run(self, clients, run, nodes, removed_host):
        """Returns whether the disks of `nodes` have every tick of `run`."""
        directory = self.make_run_directory(run, nodes)
        try:
            return self.read_run_directory(clients, run, directory, removed_host)
        finally:
            shutil.rmtree(directory)

    def read_run_directory(self, clients, run, directory, removed_host):
        options = {"is_required": True, "removed_host": removed_host}
        answer = clients.request_digest(run, location=directory, **options)
        if answer and answer["tick_count"] > run.definition["last_tick"]:
            path = directory / "export.csv"
            arguments = make_export_arguments(directory, get_export_interval(run.definition), path)
            return bool(
                clients.call_command(
                    "export", run, arguments, lambda _: summarize_export_file(path), **options
                )
            )
        if answer and answer["tick_count"]:
            clients.read_tick(run, answer["tick_count"] - 1, location=directory, **options)
        return False

    def list_audits(self, nodes, removed_hosts):
        """The arguments of `audit_run` for each run, without each of `removed_hosts` in turn."""
        for host, run in itertools.product(sorted(removed_hosts), list(self.clients.runs)):
            # A queued fork's ticks are its parent's until it has a history of its own.
            is_queued = run.ancestors and run.tick_count <= run.ancestors[0]["last_shared_tick"] + 1
            if len(run.ancestors) <= 1 and not is_queued and not run.end_operation:
                yield run, [node for node in nodes if node["host"] != host], host

    def audit_without_each_host(self, nodes):
        hosts = [host for host in {node["host"] for node in nodes} if self.damaged_hosts <= {host}]
        for audit in self.list_audits(nodes, hosts):
            self.audit_run(self.clients, *audit)

    def wait_for_scrub(self):
        """Starts a scrub, and waits until the finished runs need no single host; that is not recorded."""
        if not self.damaged_hosts:
            return
        coordinators = self.cluster.list_processes("coordinator")
        self.cluster.kill_processes(coordinators)
        commands = [item | {"command": [*item["command"], "--scrub-interval=24"]} for item in coordinators]
        self.cluster.restart_processes(list(map(adapt_command, commands)))
        probe = Clients(Record(self.scratch_directory / "probes.jsonl"), self.clients.seed)
        nodes = self.cluster.list_processes("node")
        with contextlib.suppress(TimeoutError):
            for audit in self.list_audits(nodes, {node["host"] for node in nodes}):
                wait_until(
                    lambda audit=audit: self.audit_run(probe, *audit) or time.sleep(1), PROGRESS_TIMEOUT_S
                )
        self.damaged_hosts.clear()

    def inject_node_kill(self):
        with self.keep_killed([self.choose_process("node")]):
            self.wait_for_progress()

    def inject_node_pause(self):
        with self.keep_paused([self.choose_process("node")]):
            time.sleep(2)
            self.wait_for_progress()

    def inject_host_kill(self):
        with self.keep_killed(self.choose_hosts(1)):
            self.wait_for_progress()

    def inject_host_pause(self):
        with self.keep_paused(self.choose_hosts(1)):
            self.wait_for_progress()

    def inject_second_failure(self):
        """The second process fails during the recovery from the first."""
        first, second = self.generator.sample(self.cluster.list_processes("node"), 2)
        second = self.generator.choice([second, self.cluster.find_leader()])
        with self.keep_killed([first]):
            time.sleep(self.generator.random() * 0.05)
            with self.keep_killed([second]):
                self.wait_for_progress()

    def inject_empty_disk(self):
        self.wait_for_copies()
        self.restart_with_empty_disks(self.choose_hosts(1))

    def inject_old_disk(self):
        with self.restore_old_disks(self.choose_hosts(1)):
            self.wait_for_progress()
            self.wait_for_progress()

    def inject_truncated_disk(self):
        node = self.choose_process("node")
        with self.keep_killed([node]):
            disks.truncate_files(node["data_directory"], self.generator)

    def inject_flipped_bits(self):
        node = self.choose_process("node")
        self.damaged_hosts.add(node["host"])
        with self.keep_killed([node]):
            disks.flip_bits(node["data_directory"], self.generator)

    def inject_flipped_bits_in_use(self):
        """The node keeps running, with a world file and segments that it has verified before."""
        node = self.choose_process("node")
        self.damaged_hosts.add(node["host"])
        disks.flip_bits(node["data_directory"], self.generator)

    def inject_damaged_coordinator_disks(self):
        """The coordinators run on with the damaged files, and then restart on them."""
        self.wait_for_copies()
        coordinators = self.cluster.list_processes("coordinator")
        for coordinator in coordinators:
            disks.flip_bits(coordinator["data_directory"], self.generator)
        time.sleep(OUTAGE_S)
        with self.keep_killed(coordinators):
            pass

    def inject_both_copies_lost(self):
        self.restart_with_empty_disks(self.choose_hosts(2))

    def inject_all_old_disks(self):
        """Both copies of the newest ticks, and of their history, are lost."""
        with self.restore_old_disks(self.cluster.list_processes("node")):
            self.wait_for_progress()
            time.sleep(self.generator.random() * OUTAGE_S)

    def inject_slow_node(self):
        node = self.choose_process("node")
        for _ in range(40):
            with self.keep_paused([node]):
                time.sleep(0.09)
            time.sleep(0.01)

    def inject_failure_burst(self):
        """Processes are killed and paused faster than the cluster recovers."""
        for _ in range(20):
            processes = [process for process in self.cluster.list_processes() if process["pid"]]
            keep_failed = self.generator.choice((self.keep_killed, self.keep_paused))
            with keep_failed(self.generator.sample(processes, self.generator.randint(1, 3))):
                time.sleep(self.generator.expovariate(3))
            time.sleep(self.generator.expovariate(5))

    def inject_single_host(self):
        """Each committed tick is on two hosts, so one host alone commits none that the others lack."""
        self.wait_for_copies()
        nodes = self.cluster.list_processes("node")
        remaining_host = self.generator.choice(nodes)["host"]
        other_nodes = [node for node in nodes if node["host"] != remaining_host]
        run_id = self.get_running_run()["run"]
        with self.keep_killed(other_nodes):
            time.sleep(OUTAGE_S)
            runs = self.poll_status(lambda status: status["runs"])
            tick = next(run for run in runs if run["run"] == run_id)["committed_tick_count"] - 1
            directories = [node["data_directory"] for node in other_nodes]
            max_tick = max(self.get_fork_tick(run_id), disks.find_last_stored_tick(directories, run_id))
            self.clients.record.add_entry("halt", name="single_host", tick=tick, max_tick=max_tick)

    def get_fork_tick(self, run_id):
        """The last tick that a run shares with its parent, or -1; any tick if it is not acknowledged."""
        run = next((run for run in self.clients.runs if run.id == run_id), None)
        return 2**32 if not run else run.ancestors[0]["last_shared_tick"] if run.ancestors else -1

    def inject_metadata_outage(self):
        """Without an etcd majority nothing commits, and the nodes halt at their horizon."""
        directories = [node["data_directory"] for node in self.cluster.list_processes("node")]
        with self.keep_paused(self.generator.sample(self.cluster.list_processes("etcd"), 2)):
            time.sleep(1)
            runs = self.cluster.get_status().get("runs", [])
            time.sleep(2 * OUTAGE_S)
            for run in [run for run in runs if run["state"] == "running" and not run["is_recovering"]]:
                tick = disks.find_last_stored_tick(directories, run["run"])
                max_tick = run["committed_tick_count"] + MAX_WINDOW_TICKS
                self.clients.record.add_entry("halt", name="metadata_outage", tick=tick, max_tick=max_tick)

    def inject_leader_kill(self):
        with self.keep_killed([self.cluster.find_leader()]):
            self.wait_for_progress()

    def inject_leader_pause(self):
        with self.keep_paused([self.cluster.find_leader()]):
            self.wait_for_progress()
            time.sleep(self.generator.random() * OUTAGE_S)

    def inject_rolling_replacement(self):
        """Every disk of a node or coordinator is replaced, one host at a time, as the runbook describes."""
        processes = [item for item in self.cluster.list_processes() if item["role"] != "etcd"]
        # A successor would fetch what it lacks from the disks that are not replaced yet.
        leader_host = self.cluster.find_leader()["host"]
        for host in [*sorted({process["host"] for process in processes} - {leader_host}), leader_host]:
            self.wait_for_copies()
            self.restart_with_empty_disks([process for process in processes if process["host"] == host])
            self.wait_for_progress()

    def inject_etcd_restarts(self):
        """Members are killed while others are still rejoining."""
        for _ in range(6):
            members = [member for member in self.cluster.list_processes("etcd") if member["pid"]]
            with self.keep_killed(self.generator.sample(members, self.generator.randint(1, len(members)))):
                pass
            time.sleep(0.1 + self.generator.random())

    def inject_etcd_kill(self):
        with self.keep_killed([self.choose_process("etcd")]):
            self.wait_for_progress()

    def inject_etcd_empty_disk(self):
        member = self.choose_process("etcd")
        self.restart_with_empty_disks([member])
        self.wait_for_etcd_data(member)

    def inject_etcd_old_disk(self):
        member = self.choose_process("etcd")
        with self.restore_old_disks([member]):
            self.wait_for_progress()

    def wait_for_etcd_data(self, member):
        wait_until(lambda: any(Path(member["data_directory"]).glob("member/wal/*.wal")), PROGRESS_TIMEOUT_S)

    def inject_total_crash(self):
        """Every process is killed at once. No host's disk may be needed for what clients were told."""
        self.wait_for_copies()
        processes = self.cluster.list_processes()
        with self.keep_killed(processes):
            self.audit_without_each_host([process for process in processes if process["role"] == "node"])

    def wait_for_change(self, get_value):
        initial_value = get_value()
        wait_until(lambda: get_value() != initial_value, PROGRESS_TIMEOUT_S)

    def inject_host_loss_after_submission(self):
        """The leader's host loses its disks as soon as a run or a fork is acknowledged."""
        self.wait_for_copies()
        host = self.cluster.find_leader()["host"]
        processes = [item for item in self.cluster.list_processes() if item["role"] != "etcd"]
        self.wait_for_change(lambda: len(self.clients.runs))
        self.restart_with_empty_disks([process for process in processes if process["host"] == host])

    def inject_failure_of_moving_node(self):
        """A node fails as it moves from one run to another."""
        runs_by_node = {}

        def find_moved_node(status):
            for node in status["nodes"]:
                if node["run"] and runs_by_node.setdefault(node["id"], node["run"]) != node["run"]:
                    processes = [item for item in status["processes"] if item["role"] == "node"]
                    return next(item for item in processes if item["id"] == node["id"])
            return None

        keep_failed = self.generator.choice((self.keep_killed, self.keep_paused))
        with keep_failed([self.poll_status(find_moved_node)]):
            self.wait_for_progress()

    def inject_leader_kill_during_refill(self):
        self.inject_both_copies_lost()
        self.wait_for_progress()
        time.sleep(OUTAGE_S + self.generator.random())
        self.inject_leader_kill()

    def inject_old_disks_of_earlier_runs(self):
        """A host and the leader return to the time before several submissions and deletions."""
        run_count = len(self.clients.runs)
        with self.restore_old_disks(self.choose_hosts(1)):
            wait_until(lambda: len(self.clients.runs) >= run_count + 3, PROGRESS_TIMEOUT_S)
        self.inject_leader_kill()

    def inject_metadata_loss(self):
        """All processes stop, and etcd loses all data; the run list is recovered under load."""
        processes = self.cluster.list_processes()
        self.cluster.kill_processes(processes)
        for process in processes:
            if process["role"] == "etcd":
                disks.replace_contents(process["data_directory"])
        run_throng("cluster", "recover", "--dir", self.cluster.directory)

    def inject_added_node(self):
        run_throng("cluster", "add", "--dir", self.cluster.directory, "--nodes", 1)

    def inject_drain(self):
        """The drained node's disk is not needed any more."""
        node = self.choose_process("node")
        arguments = ("cluster", "drain", "--dir", self.cluster.directory, "--node", node["id"])
        run_throng(*arguments)
        with self.keep_killed([node]):
            disks.replace_contents(node["data_directory"])
            self.wait_for_progress()
        self.wait_for_progress()
        run_throng(*arguments, "--undo")

    def inject_full_disk(self):
        """Moves a node to a tmpfs, which needs the privilege to mount, and fills that."""
        node = self.choose_process("node")
        directory = Path(node["data_directory"])
        if not directory.is_mount():
            with self.keep_killed([node]):
                source = directory.rename(self.scratch_directory / f"node-{node['id']}")
                directory.mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory], check=True)
                self.cleanup.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
                disks.replace_contents(directory, source)
            self.wait_for_progress()
        with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as file:
            while file.write(bytes(1 << 20)):
                pass
        time.sleep(OUTAGE_S)
        self.wait_for_progress()
        (directory / "filler").unlink()
        self.poll_status(lambda status: all(item["state"] != "disk_full" for item in status["nodes"]))
