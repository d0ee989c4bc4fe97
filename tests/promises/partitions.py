"""A cluster of simulated machines, each a network namespace, and partitions between them. Needs root."""

import contextlib
import ctypes
import itertools
import json
import os
import subprocess
import time
from pathlib import Path
from unittest import mock

import disks
from faults import MAX_WINDOW_TICKS, FaultInjector
from throng_cli import LocalCluster, call_throng, make_command, run_throng, wait_until

CLONE_NEWNET = 0x40000000
CONTROL_MACHINE_COUNT = 3
MACHINE_COUNT = 6
PARTITION_S = 8
# Frames to this address reach nobody, and their sender sees no error.
UNUSED_LINK_ADDRESS = "02:00:00:00:ff:ff"


def get_address(machine):
    return f"192.0.2.{machine + 1}"


def join_addresses(pattern):
    return ",".join(pattern.format(get_address(machine)) for machine in range(CONTROL_MACHINE_COUNT))


def run_ip_commands(commands, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


@contextlib.contextmanager
def enter_private_network():
    """The calling thread, and the threads and processes that it starts, reach nothing of the host."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as previous:
        if libc.unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
        try:
            yield
        finally:
            libc.setns(previous.fileno(), CLONE_NEWNET)


class NamespaceCluster(LocalCluster):
    """The commands of docs/cluster.md, "Real machines". The clients reach every machine at all times."""

    def __init__(self, directory):
        super().__init__(directory, "https://" + join_addresses("{}:7401"))
        self.processes = []
        self.namespace_prefixes = []

    def add_machine(self, machine):
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        self.restarted_processes.append(holder)
        wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n")
        prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        self.namespace_prefixes.append(prefix)
        link = f"link add port{machine} master switch up type veth peer name eth0 netns {holder.pid}"
        run_ip_commands([link])
        address = get_address(machine)
        run_ip_commands(["link set lo up", f"address add {address}/24 dev eth0", "link set eth0 up"], prefix)
        etcd_urls = join_addresses("https://{}:2379")
        arguments = {
            "node": f"--id {machine} --host m{machine} --threads {1 + machine % 2} --advertise {address} "
            f"--coordinators {join_addresses('{}:7400')} --listen 0.0.0.0:7402",
            "etcd": f"--members {etcd_urls} --index {machine}",
            "coordinator": f"--etcd {etcd_urls} --listen 0.0.0.0:7400 --http 0.0.0.0:7401 "
            f"--advertise {address}",
        }
        for role in arguments if machine < CONTROL_MACHINE_COUNT else ["node"]:
            data_directory = self.directory / role / str(machine)
            paths = ("--data-dir", data_directory, "--credentials", self.directory / "credentials/member")
            process = {"role": role, "id": machine, "host": f"m{machine}", "data_directory": data_directory}
            process["url"] = f"https://{address}:7401" if role == "coordinator" else None
            process["log"] = self.directory / f"{role}-{machine}.log"
            process["command"] = prefix + make_command(role, *arguments[role].split(), *paths)
            self.processes.append(process)
            extra_arguments = ["--bootstrap"] if role == "etcd" else []
            self.restart_processes([process | {"command": process["command"] + extra_arguments}])

    def restart_processes(self, processes):
        for process in processes:
            super().restart_processes([process])
            original = next(item for item in self.processes if item["log"] == process["log"])
            original["child"] = self.restarted_processes[-1]

    def list_processes(self, role=None):
        return [
            process | {"pid": process["child"].pid if process["child"].poll() is None else None}
            for process in self.processes
            if role in (None, process["role"])
        ]

    def get_status(self):
        result = call_throng("cluster", "status", "--cluster", self.url, "--json")
        return json.loads(result.stdout or "{}") | {"processes": self.list_processes()}

    @contextlib.contextmanager
    def drop_packets(self, links):
        """Drops what is sent over `links`, pairs of a sending and a receiving machine."""

        def edit_neighbors(pattern):
            for sender, receiver in links:
                run_ip_commands([pattern.format(get_address(receiver))], self.namespace_prefixes[sender])

        edit_neighbors(f"neighbor replace {{}} dev eth0 lladdr {UNUSED_LINK_ADDRESS} nud permanent")
        try:
            yield
        finally:
            edit_neighbors("neighbor delete {} dev eth0")


@contextlib.contextmanager
def start_namespace_cluster(directory):
    cluster = NamespaceCluster(directory)
    run_throng("credentials", "--output", directory / "credentials", "--names", join_addresses("{}"))
    environment = {"THRONG_CREDENTIALS": str(directory / "credentials/client")}
    with enter_private_network(), mock.patch.dict(os.environ, environment):
        try:
            run_ip_commands(["link set lo up", "link add switch up type bridge"])
            run_ip_commands(["address add 192.0.2.100/24 dev switch"])
            for machine in range(MACHINE_COUNT):
                cluster.add_machine(machine)
            yield cluster
        finally:
            for process in cluster.restarted_processes:
                process.kill()
                process.wait()


class PartitionInjector(FaultInjector):
    def cut_off(self, machines, is_one_way=False):
        """The other machines must go on, and `machines` must halt at the horizon that they had."""
        self.wait_for_copies()
        others = sorted(set(range(MACHINE_COUNT)) - set(machines))
        links = list(itertools.product(machines, others))
        run_id = self.get_running_run()["run"]
        with self.cluster.drop_packets(links + ([] if is_one_way else [link[::-1] for link in links])):
            nodes = self.cluster.list_processes("node")
            # No committed tick is higher than the highest on any disk.
            start_tick = disks.find_last_stored_tick([node["data_directory"] for node in nodes], run_id)
            max_tick = max(start_tick, self.get_fork_tick(run_id)) + MAX_WINDOW_TICKS
            time.sleep(PARTITION_S)
            self.wait_for_progress()
            directories = [nodes[machine]["data_directory"] for machine in machines]
            tick = disks.find_last_stored_tick(directories, run_id)
            self.clients.record.add_entry("halt", name=f"cut off {machines}", tick=tick, max_tick=max_tick)

    def choose_workers(self, count):
        return self.generator.sample(range(CONTROL_MACHINE_COUNT, MACHINE_COUNT), count)

    def inject_node_partition(self):
        self.cut_off(self.choose_workers(1))

    def inject_one_way_partition(self):
        self.cut_off([self.generator.randrange(MACHINE_COUNT)], is_one_way=True)

    def inject_leader_partition(self):
        self.cut_off([self.cluster.find_leader()["id"]])

    def inject_half_partition(self):
        self.cut_off([self.cluster.find_leader()["id"], *self.choose_workers(2)])

    def inject_dead_link(self):
        first, second = self.generator.sample(range(MACHINE_COUNT), 2)
        with self.cluster.drop_packets([(first, second), (second, first)]):
            time.sleep(PARTITION_S)
            self.wait_for_progress()

    def inject_slow_link(self):
        """A worker's packets queue for up to 200 ms, and the rest are dropped."""
        command = [*self.cluster.namespace_prefixes[self.choose_workers(1)[0]], "tc", "qdisc"]
        limit = "tbf rate 256kbit burst 4k latency 200ms"
        subprocess.run([*command, *f"add dev eth0 root {limit}".split()], check=True)
        time.sleep(PARTITION_S)
        self.wait_for_progress()
        subprocess.run([*command, "delete", "dev", "eth0", "root"], check=True)

    def inject_leader_machine_loss(self):
        """The leader, an etcd member and a node lose their disks at once."""
        self.wait_for_copies()
        host = self.cluster.find_leader()["host"]
        self.restart_with_empty_disks(
            [item for item in self.cluster.list_processes() if item["host"] == host]
        )
