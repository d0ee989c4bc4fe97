"""Losses, restores and partitions of etcd on simulated machines, by the procedures of docs/runbook.md."""

import contextlib
import itertools
import subprocess
import time
from collections.abc import Iterator

import disks
from clients import PROGRESS_TIMEOUT_S
from faults import OUTAGE_S
from partitions import CONTROL_MACHINE_COUNT, PartitionInjector
from throng_cli import Json, wait_until


class MetadataInjector(PartitionInjector):
    @contextlib.contextmanager
    def keep_killed(self, processes: list[Json]) -> Iterator[None]:
        """Leaves the commands as they are, because each machine already has its own world files."""
        self.cluster.kill_processes([process for process in processes if process["pid"]])
        yield
        self.cluster.restart_processes(self.generator.sample(processes, len(processes)))

    def lose_store(self, other_processes: list[Json]) -> None:
        """Empties the directories of all members, and restarts them together with `other_processes`."""
        members = self.cluster.list_processes("etcd")
        with self.keep_killed(members + other_processes):
            for member in members:
                disks.replace_contents(member["data_directory"])
            subprocess.run([*self.generator.choice(members)["command"], "--recover"], check=True)

    def wait_for_store(self) -> None:
        """Waits for all members and for the listing of the runs, during which commits may already go on."""
        for member in self.cluster.list_processes("etcd"):
            self.wait_for_etcd_data(member)
        self.poll_status(lambda status: status["is_confirmed"])

    def inject_etcd_loss(self) -> None:
        """The coordinators keep running."""
        self.lose_store([])
        self.wait_for_store()

    def inject_etcd_loss_with_host_down(self) -> None:
        """All coordinators restart, so only the other hosts' nodes know the runs."""
        self.wait_for_copies()
        with self.keep_killed(self.choose_hosts(1)):
            self.lose_store(self.cluster.list_processes("coordinator"))
            self.wait_for_progress()
        self.wait_for_store()

    def inject_etcd_restore(self) -> None:
        """All members return to a backup that lacks two runs."""
        with self.restore_old_disks(self.cluster.list_processes("etcd")):
            expected_count = len(self.clients.runs) + 2
            wait_until(lambda: len(self.clients.runs) >= expected_count, PROGRESS_TIMEOUT_S)
        self.wait_for_progress()
        self.wait_for_store()

    def inject_etcd_partition(self) -> None:
        """No two members reach each other, and then all but one pair do."""
        links = list(itertools.permutations(range(CONTROL_MACHINE_COUNT), 2))
        with self.cluster.drop_packets(links):
            time.sleep(OUTAGE_S)
        link = self.generator.choice(links)
        with self.cluster.drop_packets([link, link[::-1]]):
            self.wait_for_progress()
