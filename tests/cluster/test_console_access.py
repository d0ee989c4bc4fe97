"""The console acts with its user's certificate."""

import contextlib
import ssl
import urllib.request

from console_client import ConsoleClient
from daemons import start_secure_cluster
from throng_cli import call_throng, run_throng, serve_runs, wait_until


def test_console_has_the_rights_of_its_certificate(tmp_path, scenario, reference_digests, monkeypatch):
    run_throng("credentials", "--output", tmp_path / "all", "--names", "example.org")
    consoles = {}
    with contextlib.ExitStack() as stack:
        url, _ = start_secure_cluster(stack, tmp_path, tmp_path / "all/member")
        for name, options in {"owner": [], "other": [], "reader": ["--read-only"]}.items():
            run_throng(
                "credentials",
                "--issuer",
                tmp_path / "all/client",
                "--user",
                name,
                *options,
                "--output",
                tmp_path / name,
            )
            monkeypatch.setenv("THRONG_CREDENTIALS", str(tmp_path / name))
            wait_until(lambda: call_throng("cluster", "status", "--cluster", url).returncode == 0)
            consoles[name] = ConsoleClient(stack.enter_context(serve_runs(url)))
        run_id = consoles["owner"].submit_scenario({"venue.yaml": scenario.read_bytes()})["run"]
        run = consoles["reader"].wait_for_state(run_id, "finished")
        assert run["owner"] == "owner"
        assert run_throng("digest", run["location"]) == reference_digests
        assert [console.list_runs()[run_id]["is_changeable"] for console in consoles.values()] == [
            True,
            False,
            False,
        ]

        assert consoles["reader"].call_route("GET", "store")["is_read_only"]
        assert consoles["reader"].call_route("GET", f"runs/{run_id}/report?format=json")["finished"]
        for route in ["uploads", "runs", f"runs/{run_id}/variants"]:
            assert consoles["reader"].send_request("POST", route, {})[0] == 403
        for name, message in [("reader", "may only read"), ("other", "the owner of run")]:
            for method, route in [("POST", f"runs/{run_id}/cancel"), ("DELETE", f"runs/{run_id}")]:
                assert message in consoles[name].send_request(method, route)[1]["error"]
        consoles["owner"].call_route("DELETE", f"runs/{run_id}")
        assert consoles["reader"].list_runs() == {}

        # A console of the coordinator would have the rights of a member.
        context = ssl.create_default_context(cafile=tmp_path / "reader/member-authority.pem")
        context.load_cert_chain(tmp_path / "reader/certificate.pem", tmp_path / "reader/key.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        with opener.open(url) as response:
            assert f"throng view {url}" in response.read().decode()
