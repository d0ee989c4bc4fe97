"""Who can reach a cluster."""

import contextlib
import json
import os
import socket
import ssl
import subprocess

import pytest
from daemons import start_secure_cluster
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng, wait_until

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


def probe_ports(credentials, first_port):
    """Whether each of the cluster's first four ports answers an HTTP request with `credentials`."""
    context = ssl.create_default_context(cafile=credentials / "member-authority.pem")
    context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")

    def request_version(port):
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            connection = context.wrap_socket(
                socket.create_connection(("127.0.0.1", port), 30), server_hostname="localhost"
            )
            return exchange_bytes(connection, b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
        return b""

    responses = [request_version(first_port + offset) for offset in range(4)]
    assert all(response == b"" or response.startswith(b"HTTP/1.1") for response in responses)
    return [response != b"" for response in responses]


def test_cluster_with_credentials(tmp_path, scenario, reference_digests, monkeypatch):
    for name in ["own", "foreign"]:
        run_throng("credentials", "--output", tmp_path / name, "--names", "example.org,192.0.2.1")
    with contextlib.ExitStack() as stack:
        url, port = start_secure_cluster(stack, tmp_path, tmp_path / "own/member")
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
        assert probe_ports(tmp_path / "own/client", port) == [False, False, False, True]


def test_user_and_reader_certificates(tmp_path, scenario, long_scenario, reference_digests, monkeypatch):
    run_throng("credentials", "--output", tmp_path / "all", "--names", "example.org")
    issuer = ["--issuer", tmp_path / "all/client"]
    for name, options in {"zoë": [], "second": [], "reader": ["--read-only"]}.items():
        run_throng("credentials", *issuer, "--user", name, *options, "--output", tmp_path / name)

    def call_as(name, *arguments):
        monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path / name))
        return call_throng(*arguments)

    def assert_refused(name, message, *arguments):
        result = call_as(name, *arguments)
        assert result.returncode == EXIT_BAD_INPUT
        assert message in result.stderr

    with contextlib.ExitStack() as stack:
        url, port = start_secure_cluster(stack, tmp_path, tmp_path / "all/member")
        wait_until(lambda: call_as("reader", "cluster", "status", "--cluster", url).returncode == 0)
        # The certificate decides the owner.
        run = call_as(
            "zoë", "submit", scenario, "--cluster", url, "--owner", "second", "--wait"
        ).stdout.strip()
        assert call_as("reader", "digest", run).stdout == reference_digests
        rows = json.loads(call_as("reader", "cluster", "list", "--json", "--cluster", url).stdout)
        assert [row["owner"] for row in rows] == ["zoë"]

        assert_refused("reader", "it may only read", "submit", scenario, "--cluster", url)
        for command in ["cancel", "delete"]:
            assert_refused("reader", "it may only read", "cluster", command, run)
            assert_refused("second", "the owner of run", "cluster", command, run)
        for command in [["drain", "--node", 0], ["collect"], ["recover"]]:
            assert_refused("zoë", "needs the `client` certificate", "cluster", *command, "--cluster", url)
        assert probe_ports(tmp_path / "zoë", port) == [False, False, False, True]

        paced_run = call_as("second", "submit", long_scenario, "--cluster", url, "--rate", 1).stdout.strip()
        assert call_as("second", "cluster", "cancel", paced_run).returncode == 0
        assert call_as("all/client", "cluster", "delete", paced_run).returncode == 0
        assert call_as("zoë", "cluster", "delete", run).returncode == 0


def test_only_the_client_credentials_issue_certificates(tmp_path):
    run_throng("credentials", "--output", tmp_path, "--names", "example.org")
    run_throng("credentials", "--issuer", tmp_path / "client", "--user", "a", "--output", tmp_path / "user")
    for issuer, name, message in [
        ("member", "b", "is not the `client` directory"),
        ("user", "b", "is not the `client` directory"),
        ("client", "", "cannot use the name"),
        ("client", "b" * 65, "cannot use the name"),
    ]:
        result = call_throng(
            "credentials", "--issuer", tmp_path / issuer, "--user", name, "--output", tmp_path / "refused"
        )
        assert result.returncode == EXIT_BAD_INPUT
        assert message in result.stderr
        assert not (tmp_path / "refused").exists()


def issue_certificate(directory, name, issuer, extensions):
    """Writes NAME.key and NAME.pem; without an issuer, it is self-signed."""
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
    command += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem"]
    command += ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    command += [f"-addext={extension}" for extension in extensions]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


def submit_short_run(url, scenario):
    """Returns the digests."""
    wait_until(lambda: call_throng("cluster", "status", "--cluster", url).returncode == 0)
    return run_throng(
        "digest", run_throng("submit", scenario, "--cluster", url, "--ticks", 5, "--wait").strip()
    )


@pytest.mark.parametrize("trusted_authority", ["root", "intermediate"])
def test_certificates_of_an_intermediate_authority(
    tmp_path, scenario, reference_digests, monkeypatch, trusted_authority
):
    issue_certificate(tmp_path, "root", None, [])
    issue_certificate(tmp_path, "intermediate", "root", [])
    extensions = ["basicConstraints=CA:FALSE", "subjectAltName=DNS:localhost,IP:127.0.0.1"]
    issue_certificate(tmp_path, "member", "intermediate", extensions)
    sources = {
        "certificate.pem": ["member.pem", "intermediate.pem"],
        "key.pem": ["member.key"],
        "member-authority.pem": [f"{trusted_authority}.pem"],
        "client-authority.pem": [f"{trusted_authority}.pem"],
    }
    for name, parts in sources.items():
        (tmp_path / name).write_text("".join((tmp_path / part).read_text() for part in parts))
    monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path))
    with contextlib.ExitStack() as stack:
        url, _ = start_secure_cluster(stack, tmp_path, tmp_path)
        assert reference_digests.startswith(submit_short_run(url, scenario))


def test_an_issued_certificate_has_the_chain_of_its_issuer(
    tmp_path, scenario, reference_digests, monkeypatch
):
    issue_certificate(tmp_path, "root", None, [])
    issue_certificate(tmp_path, "intermediate", "root", [])
    issue_certificate(tmp_path, "issuer", "intermediate", ["extendedKeyUsage=clientAuth"])
    credentials = tmp_path / "credentials"
    run_throng("credentials", "--output", credentials, "--names", "example.org")
    sources = {
        "client/certificate.pem": ["issuer.pem", "intermediate.pem", "issuer.key"],
        "client/key.pem": ["issuer.key"],
        "member/client-authority.pem": ["credentials/member/certificate.pem", "root.pem"],
    }
    for name, parts in sources.items():
        (credentials / name).write_text("".join((tmp_path / part).read_text() for part in parts))
    run_throng("credentials", "--issuer", credentials / "client", "--user", "a", "--output", tmp_path / "a")
    assert "PRIVATE KEY" not in (tmp_path / "a/certificate.pem").read_text()
    monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path / "a"))
    with contextlib.ExitStack() as stack:
        url, _ = start_secure_cluster(stack, tmp_path, credentials / "member")
        assert reference_digests.startswith(submit_short_run(url, scenario))


def test_ipv6_literal_with_letters(tmp_path, scenario, reference_digests, monkeypatch):
    if not socket.has_dualstack_ipv6():
        pytest.skip("this machine has no IPv6")
    address = "::FFFF:7f00:1"
    run_throng("credentials", "--output", tmp_path / "credentials", "--names", address)
    monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path / "credentials/client"))
    with contextlib.ExitStack() as stack:
        url, _ = start_secure_cluster(stack, tmp_path, tmp_path / "credentials/member", f"[{address}]")
        assert reference_digests.startswith(submit_short_run(url, scenario))
