"""Wrong options, lost directories and a full disk around etcd."""

import contextlib
import json
import shutil
import ssl
import subprocess
import urllib.request
from pathlib import Path

import pytest
from daemons import reserve_ports, start_daemon, start_secure_cluster
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng, start_cluster, wait_until


class EtcdMachines:
    """Machines that differ in their loopback address, as real ones differ in their name."""

    def __init__(self, stack, directory, machine_count=3):
        self.stack = stack
        self.directory = directory
        self.hosts = [f"127.0.0.{machine + 2}" for machine in range(machine_count)]
        port = reserve_ports(stack, 2)
        self.urls = [f"https://{host}:{port}" for host in self.hosts]
        run_throng("credentials", "--output", directory / "credentials", "--names", ",".join(self.hosts))
        self.credentials = directory / "credentials/member"

    def start_member(self, machine, index, *options, urls=None):
        arguments = [
            "--members",
            ",".join(urls or self.urls),
            "--index",
            index,
            "--listen",
            self.hosts[machine],
        ]
        arguments += ["--data-dir", self.directory / str(machine), "--credentials", self.credentials]
        return start_daemon(self.stack, "etcd", *arguments, *options)

    def list_member_ids(self, machine):
        """Waits until the member of `machine` serves clients."""
        context = ssl.create_default_context(cafile=self.credentials / "member-authority.pem")
        context.load_cert_chain(self.credentials / "certificate.pem", self.credentials / "key.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

        def fetch_members():
            with contextlib.suppress(OSError):
                return json.load(opener.open(f"{self.urls[machine]}/v3/cluster/member/list", b"{}", 2))[
                    "members"
                ]

        return {member["ID"] for member in wait_until(fetch_members)}


def bootstrap_and_kill_second_member(machines):
    """Returns the IDs of the three members."""
    members = [machines.start_member(machine, machine, "--bootstrap") for machine in range(3)]
    member_ids = [machines.list_member_ids(machine) for machine in range(3)][-1]
    members[1].kill()
    members[1].wait()
    return member_ids


def test_wrong_options_of_a_replacement_change_no_member(tmp_path):
    with contextlib.ExitStack() as stack:
        machines = EtcdMachines(stack, tmp_path)
        member_ids = bootstrap_and_kill_second_member(machines)
        shutil.rmtree(tmp_path / "1")

        assert machines.start_member(1, 0).wait(60) == EXIT_BAD_INPUT
        assert machines.start_member(1, 2, "--bootstrap").wait(60) == EXIT_BAD_INPUT
        assert machines.start_member(1, 1, "--recover").wait(60) == EXIT_BAD_INPUT
        mistyped_urls = [url.replace("127.0.0.3", "127.0.0.9") for url in machines.urls]
        assert machines.start_member(1, 1, urls=mistyped_urls).wait(60) == EXIT_BAD_INPUT
        assert machines.list_member_ids(0) == member_ids

        machines.start_member(1, 1, "--bootstrap")
        new_ids = machines.list_member_ids(1)
        assert (len(new_ids), len(new_ids & member_ids)) == (3, 2)


def bootstrap_and_kill_sole_member(stack, directory):
    machines = EtcdMachines(stack, directory, 1)
    member = machines.start_member(0, 0, "--bootstrap")
    machines.list_member_ids(0)
    member.kill()
    member.wait()
    return machines


def wait_for_start_status(member):
    """Returns the exit status of `member`, or None once it has executed etcd."""
    name_path = Path(f"/proc/{member.pid}/comm")
    wait_until(lambda: member.poll() is not None or name_path.read_text() == "etcd\n")
    return member.returncode


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue wrong-etcd-listen")
def test_a_member_with_intact_data_refuses_a_wrong_listen_address(tmp_path):
    with contextlib.ExitStack() as stack:
        machines = bootstrap_and_kill_sole_member(stack, tmp_path)
        machines.hosts = ["127.0.0.3"]
        assert wait_for_start_status(machines.start_member(0, 0)) == EXIT_BAD_INPUT


def test_a_sole_member_refuses_the_data_of_another_cluster(tmp_path):
    with contextlib.ExitStack() as stack:
        bootstrap_and_kill_sole_member(stack, tmp_path / "foreign")
        machines = EtcdMachines(stack, tmp_path / "own", 1)
        (tmp_path / "foreign/0").rename(tmp_path / "own/0")
        assert wait_for_start_status(machines.start_member(0, 0)) == EXIT_BAD_INPUT


def test_a_certificate_that_etcd_refuses_changes_no_member(tmp_path):
    with contextlib.ExitStack() as stack:
        machines = EtcdMachines(stack, tmp_path)
        member_ids = bootstrap_and_kill_second_member(machines)
        credentials = machines.credentials
        machines.credentials = shutil.copytree(credentials, tmp_path / "edited")
        # OpenSSL skips a byte order mark, and Go does not.
        certificate = machines.credentials / "certificate.pem"
        certificate.write_bytes(b"\xef\xbb\xbf" + certificate.read_bytes())
        assert machines.start_member(1, 1).wait(120) == EXIT_BAD_INPUT
        machines.credentials = credentials
        assert machines.list_member_ids(0) == member_ids
        assert not (tmp_path / "1/member.replaced").exists()


def test_members_that_join_at_once_keep_running(tmp_path):
    with contextlib.ExitStack() as stack:
        machines = EtcdMachines(stack, tmp_path, 5)
        assert machines.start_member(0, 0, "--recover").wait(120) == 0
        members = [machines.start_member(machine, machine) for machine in range(5)]
        for machine in range(5):
            machines.list_member_ids(machine)
        wait_until(lambda: len(machines.list_member_ids(0)) == 5)
        assert [member.poll() for member in members] == [None] * 5


@pytest.mark.parametrize("machine_count", [3, 5])
def test_a_second_survivor_of_a_recovery_joins_although_it_starts_first(tmp_path, machine_count):
    with contextlib.ExitStack() as stack:
        machines = EtcdMachines(stack, tmp_path, machine_count)
        members = [machines.start_member(machine, machine, "--bootstrap") for machine in range(machine_count)]
        for machine in range(machine_count):
            machines.list_member_ids(machine)
        for member in members:
            member.kill()
            member.wait()
        assert machines.start_member(1, 1, "--recover").wait(120) == 0
        survivor = machines.start_member(0, 0)
        with pytest.raises(subprocess.TimeoutExpired):
            survivor.wait(3)
        machines.start_member(1, 1)
        assert len(machines.list_member_ids(0)) == 2
        assert survivor.poll() is None


def test_a_coordinator_outlasts_missing_credential_files(tmp_path):
    with contextlib.ExitStack() as stack:
        machines = EtcdMachines(stack, tmp_path, 1)
        port = reserve_ports(stack, 2)
        arguments = [
            "--etcd",
            machines.urls[0],
            "--listen",
            f"127.0.0.1:{port}",
            "--http",
            f"127.0.0.1:{port + 1}",
        ]
        arguments += ["--data-dir", tmp_path / "coordinator", "--credentials", machines.credentials]
        log = tmp_path / "log"
        output = stack.enter_context(log.open("wb"))
        coordinator = start_daemon(stack, "coordinator", *arguments, stdout=output, stderr=output)
        wait_until(lambda: "coordinator listens" in log.read_text())
        machines.credentials.rename(tmp_path / "moved")
        wait_until(lambda: "cannot load" in log.read_text())
        (tmp_path / "moved").rename(machines.credentials)
        machines.start_member(0, 0, "--bootstrap")
        wait_until(lambda: "leading the cluster" in log.read_text() or coordinator.poll() is not None)
        assert coordinator.poll() is None


def test_a_client_skips_a_coordinator_with_other_credentials(tmp_path, monkeypatch):
    with contextlib.ExitStack() as stack:
        urls = []
        for name in ("old", "new"):
            run_throng("credentials", "--output", tmp_path / name, "--names", "localhost")
            urls.append(start_secure_cluster(stack, tmp_path / f"{name}-data", tmp_path / name / "member")[0])
            monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path / name / "client"))
            wait_until(lambda: call_throng("cluster", "list", "--cluster", urls[-1]).returncode == 0)
        wait_until(lambda: call_throng("cluster", "list", "--cluster", urls[0]).returncode == EXIT_BAD_INPUT)
        wait_until(lambda: call_throng("cluster", "list", "--cluster", ",".join(urls)).returncode == 0)


def test_etcd_variables_of_the_user_are_ignored(tmp_path, scenario, monkeypatch):
    for name, value in {"VERSION": "3.5.0", "NAME": "other", "DATA_DIR": str(tmp_path / "other")}.items():
        monkeypatch.setenv(f"ETCD_{name}", value)
    run_throng("run", scenario, "--output", tmp_path / "run", "--ticks", 5, "--threads", 1)
    assert [path.name for path in tmp_path.iterdir()] == ["run"]


@pytest.fixture
def small_disk(tmp_path):
    directory = tmp_path / "disk"
    directory.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=640M", "tmpfs", directory]).returncode != 0:
        pytest.skip("mounting a small file system requires root")
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)


def fill_disk(directory, remaining_bytes):
    with contextlib.suppress(OSError), (directory / "filler").open("ab", buffering=0) as file:
        while shutil.disk_usage(directory).free > remaining_bytes:
            file.write(bytes(1 << 18))


def test_run_that_fills_the_disk_can_be_deleted(small_disk, tmp_path, scenario, reference_digests):
    run_throng("generate", "city", "--agents", 20_000, "--output", tmp_path / "city")
    with start_cluster(small_disk / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        reserved_bytes = shutil.disk_usage(small_disk).total // 3
        fill_disk(small_disk, reserved_bytes + 30_000_000)
        run = cluster.submit_run(tmp_path / "city/scenario.yaml")
        wait_until(
            lambda: any(node["state"] == "disk_full" for node in cluster.get_status().get("nodes", [])), 300
        )
        assert shutil.disk_usage(small_disk).free > reserved_bytes // 2
        assert all(process["pid"] for process in cluster.list_processes())
        run_throng("cluster", "delete", run)
        wait_until(lambda: [node["state"] for node in cluster.get_status().get("nodes", [])] == ["live"] * 2)
        assert reference_digests.startswith(
            run_throng("digest", cluster.submit_run(scenario, "--ticks", 5, "--wait"))
        )


def test_cluster_starts_and_deletes_on_a_disk_that_another_program_filled(small_disk, scenario):
    with start_cluster(small_disk / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 20, "--wait")
        run_throng("cluster", "down", "--dir", cluster.directory)
        fill_disk(small_disk, 0)
        url = run_throng("cluster", "up", "--dir", cluster.directory).strip()
        run_throng("cluster", "delete", run.replace(cluster.url, url))
        wait_until(lambda: not list(cluster.directory.glob("nodes/*/runs/*/*.segment")))


@pytest.mark.parametrize("lost_members", [[0, 2], [0, 1, 2]])
def test_run_list_is_recovered_from_the_nodes(tmp_path, scenario, reference_digests, lost_members):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 20, "--wait")
        digests = run_throng("digest", run)
        run_throng("cluster", "down", "--dir", cluster.directory)
        for member in lost_members:
            shutil.rmtree(cluster.directory / f"etcd/{member}")

        refusal = call_throng("cluster", "up", "--dir", cluster.directory)
        assert refusal.returncode == EXIT_BAD_INPUT
        assert f"throng cluster recover --dir {cluster.directory}" in refusal.stderr
        url = run_throng("cluster", "recover", "--dir", cluster.directory).strip()
        run, cluster.url = run.replace(cluster.url, url), url
        cluster.wait_for_end(run)
        assert run_throng("digest", run) == digests
        assert run_throng("digest", cluster.submit_run(scenario, "--wait")) == reference_digests


@pytest.mark.parametrize(
    ("damaged_members", "command", "moved_name", "moved_count"),
    [([0], "up", "member.replaced", 1), ([0, 1], "recover", "member.before-recovery-1", 3)],
)
def test_cluster_starts_with_damaged_etcd_data(
    tmp_path, scenario, damaged_members, command, moved_name, moved_count
):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 5, "--wait")
        run_throng("cluster", "down", "--dir", cluster.directory)
        for member in damaged_members:
            (cluster.directory / f"etcd/{member}/member/snap/db").write_bytes(b"x" * 70_000)
        run_throng("cluster", command, "--dir", cluster.directory)
        cluster.wait_for_end(run)
        wait_until(lambda: len(list(cluster.directory.glob(f"etcd/*/{moved_name}"))) == moved_count)


@pytest.mark.parametrize("is_member_lost", [False, True])
def test_recovery_restores_a_definition_that_is_damaged_on_all_members(tmp_path, scenario, is_member_lost):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run = cluster.submit_run(scenario, "--ticks", 5, "--name", "intact-name", "--wait")
        digests = run_throng("digest", run)
        databases = list(cluster.directory.glob("etcd/*/member/snap/db"))
        # The pages of a write may precede its transaction's commit, but not that of the previous write.
        for name in (b"first-marker", b"second-marker"):
            cluster.submit_run(scenario, "--ticks", 1, "--name", name.decode())
            wait_until(lambda name=name: all(name in path.read_bytes() for path in databases))
        run_throng("cluster", "down", "--dir", cluster.directory)
        for path in databases:
            path.write_bytes(path.read_bytes().replace(b"intact-name", b"broken-name"))
        if is_member_lost:
            shutil.rmtree(cluster.directory / "etcd/0")
        url = run_throng("cluster", "recover", "--dir", cluster.directory).strip()
        assert run_throng("digest", run.replace(cluster.url, url)) == digests
        assert "intact-name" in run_throng("cluster", "list", "--cluster", url)


def test_metrics_report_the_loss_of_two_control_machines(tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        leader = cluster.find_leader()
        standby = next(
            process for process in cluster.list_processes("coordinator") if process["id"] != leader["id"]
        )

        def has_metric(line):
            with contextlib.suppress(OSError):
                return (
                    line in opener.open(f"{standby['url']}/metrics", timeout=60).read().decode().splitlines()
                )

        wait_until(lambda: has_metric("throng_leader_confirmed 1"))
        cluster.kill_processes(
            [
                item
                for item in cluster.list_processes()
                if item["role"] != "node" and item["id"] != standby["id"]
            ]
        )
        wait_until(lambda: has_metric("throng_leader_confirmed 0"))
