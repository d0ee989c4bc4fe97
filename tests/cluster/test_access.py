"""Who can reach a cluster."""

import contextlib
import os
import socket
import ssl
import subprocess

import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng, make_command, run_throng, wait_until

OTHER_USER_ID = 65534


def get_option(process, name):
    return process["command"][process["command"].index(name) + 1]


def connect_as(user_id, family, address):
    os.seteuid(user_id)
    try:
        connection = socket.socket(family)
        connection.settimeout(5)
        connection.connect(address)
        return connection
    finally:
        os.seteuid(0)


def exchange_bytes(connection, request):
    """The start of the response; empty when the server closes the connection, and None when it is silent."""
    with connection:
        try:
            connection.sendall(request)
            return connection.recv(100)
        except TimeoutError:
            return None
        except OSError:
            return b""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_local_cluster_refuses_other_users(cluster):
    coordinator = cluster.find_leader()
    for option, request in [
        ("--http", b"GET /status HTTP/1.1\r\nHost: localhost\r\n\r\n"),
        ("--listen", b"THRONG\0\1"),
    ]:
        host, port = get_option(coordinator, option).split(":")
        assert exchange_bytes(connect_as(0, socket.AF_INET, (host, int(port))), request) != b""
        assert exchange_bytes(connect_as(OTHER_USER_ID, socket.AF_INET, (host, int(port))), request) == b""
    for url in get_option(coordinator, "--etcd").split(","):
        with pytest.raises(PermissionError):
            connect_as(OTHER_USER_ID, socket.AF_UNIX, url.removeprefix("unix://"))


@pytest.mark.parametrize(
    "arguments",
    [
        ["node", "--id", 0, "--coordinators", "127.0.0.1:1", "--listen", "0.0.0.0:0"],
        ["coordinator", "--etcd", "unix:///absent", "--listen", "0.0.0.0:0"],
        ["etcd", "--index", 0, "--members", "https://localhost:1"],
        ["etcd", "--index", 0, "--members", "http://localhost:1"],
    ],
)
def test_daemons_require_credentials_off_loopback(tmp_path, arguments):
    assert call_throng(*arguments, "--data-dir", tmp_path).returncode == EXIT_BAD_INPUT


def reserve_ports(stack, count):
    """Holds `count` consecutive ports, which only SO_REUSEADDR can bind, and returns the first."""

    def bind_port(port):
        reserved = stack.enter_context(socket.socket())
        reserved.bind(("127.0.0.1", port))
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reserved.getsockname()[1]

    while True:
        first_port = bind_port(0)
        with contextlib.suppress(OSError):
            for offset in range(1, count):
                bind_port(first_port + offset)
            return first_port


def test_cluster_with_credentials(tmp_path, scenario, reference_digests, monkeypatch):
    for name in ["own", "foreign"]:
        run_throng("credentials", "--output", tmp_path / name, "--names", "example.org,192.0.2.1")
    with contextlib.ExitStack() as stack:
        port = reserve_ports(stack, 4)
        etcd_url, coordinator, url = (
            f"https://localhost:{port}",
            f"localhost:{port + 2}",
            f"https://localhost:{port + 3}",
        )
        daemons = [
            ["etcd", "--index", 0, "--members", etcd_url, "--listen", "127.0.0.1", "--bootstrap"],
            ["coordinator", "--etcd", etcd_url, "--listen", coordinator, "--http", f"localhost:{port + 3}"],
            *(
                ["node", "--id", node, "--host", node, "--coordinators", coordinator, "--threads", 1]
                for node in range(3)
            ),
        ]
        for index, arguments in enumerate(daemons):
            shared = ["--data-dir", tmp_path / str(index), "--credentials", tmp_path / "own/member"]
            process = stack.enter_context(subprocess.Popen(make_command(*arguments, *shared)))
            stack.callback(process.kill)

        monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path / "own/client"))
        wait_until(lambda: call_throng("cluster", "status", "--cluster", url).returncode == 0)
        run = run_throng(
            "submit", scenario, "--cluster", url, "--min-nodes", 3, "--split-threshold", 60, "--wait"
        ).strip()
        assert run_throng("digest", run) == reference_digests

        monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path / "foreign/client"))
        assert call_throng("digest", run).returncode == EXIT_BAD_INPUT
        monkeypatch.delenv("THRONG_CREDENTIALS")
        assert call_throng("digest", run).returncode == EXIT_BAD_INPUT

        # The client certificate opens the HTTP port, and neither of etcd's ports.
        context = ssl.create_default_context(cafile=tmp_path / "own/client/member-authority.pem")
        context.load_cert_chain(tmp_path / "own/client/certificate.pem", tmp_path / "own/client/key.pem")

        def request_version(target_port):
            with contextlib.suppress(ssl.SSLError, ConnectionError):
                connection = context.wrap_socket(
                    socket.create_connection(("127.0.0.1", target_port), 30), server_hostname="localhost"
                )
                return exchange_bytes(connection, b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
            return b""

        assert request_version(port + 3).startswith(b"HTTP/1.1")
        assert [request_version(port + offset) for offset in range(3)] == [b""] * 3
