"""The commands of the systemd units, run without systemd."""

import configparser
import contextlib
import re
import socket
import string
from pathlib import Path

import pytest
from daemons import reserve_ports, start_daemon
from throng_cli import call_throng, run_throng, wait_until

UNIT_DIRECTORY = Path(__file__).parents[2] / "packaging/systemd"


def read_unit(role):
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read(UNIT_DIRECTORY / f"throng-{role}.service")
    return unit


def expand_arguments(role, variables, first_port):
    """The unit's arguments, with its ports from 7400 on moved to those from `first_port` on."""
    command = read_unit(role)["Service"]["ExecStart"].replace("\\", " ")
    command = re.sub(r":740(\d)", lambda match: f":{first_port + int(match[1])}", command)
    return string.Template(command).substitute(variables).split()[1:]


@pytest.mark.parametrize("role", ["etcd", "coordinator", "node"])
def test_a_unit_restarts_without_a_limit(role):
    unit = read_unit(role)
    assert (unit["Service"]["Restart"], unit["Unit"]["StartLimitIntervalSec"]) == ("always", "0")


def test_the_units_form_a_cluster_over_ipv6(tmp_path, scenario, reference_digests, monkeypatch):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6 loopback address")
    run_throng("credentials", "--output", tmp_path / "credentials", "--names", "::1")
    monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path / "credentials/client"))
    with contextlib.ExitStack() as stack:
        port = reserve_ports(stack, 6)

        def start_unit(role, index, *options):
            variables = {
                "STATE_DIRECTORY": tmp_path / f"{role}-{index}",
                "CREDENTIALS_DIRECTORY": tmp_path / "credentials/member",
                "THRONG_INDEX": index,
                "THRONG_NAME": "::1",
                "THRONG_LISTEN": "[::]",
                "THRONG_COORDINATORS": f"[::1]:{port}",
                "THRONG_ETCD": f"https://[::1]:{port + 4}",
                "THRONG_ETCD_OPTIONS": "--bootstrap",
            }
            start_daemon(stack, *expand_arguments(role, variables, port + index), *options)

        start_unit("etcd", 0)
        start_unit("coordinator", 0)
        for index in range(2):
            start_unit("node", index, "--host", index, "--threads", 1)
        url = f"https://[::1]:{port + 1}"
        wait_until(lambda: call_throng("cluster", "status", "--cluster", url).stdout.count(" live ") == 2)
        run = run_throng("submit", scenario, "--cluster", url, "--ticks", 5, "--wait").strip()
        assert reference_digests.startswith(run_throng("digest", run))
