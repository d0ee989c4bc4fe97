import json
import shutil

import pytest
from playwright.sync_api import sync_playwright
from throng_cli import THRONG_BINARY, run_throng

BROWSER_OPTIONS = [
    "--use-angle=swiftshader",
    "--enable-unsafe-swiftshader",
    "--disable-background-networking",
]
# Two rooms joined by a door, and a gallery with one way out. Some names look like markup or formulas.
SCENARIO = """
name: "<script>alert(1)</script>"
duration: 200
levels:
  - id: ground
    walkable: "POLYGON ((0 0, 10 0, 10 4, 11 4, 11 0, 21 0, 21 10, 11 10, 11 6, 10 6, 10 10, 0 10, 0 0))"
  - {id: gallery, elevation: 5, walkable: "POLYGON ((0 0, 10 0, 10 4, 0 4, 0 0))"}
connectors:
  - id: stairs
    kind: stairs
    from: {level: gallery, edge: [[10, 0.5], [10, 2.5]]}
    to: {level: ground, edge: [[18, 0.5], [18, 2.5]]}
doors: [{id: "<b>door</b>", level: ground, line: [[10.5, 4], [10.5, 6]]}]
exits:
  - {id: near, level: ground, area: "POLYGON ((14 9, 18 9, 18 10, 14 10, 14 9))"}
  - {id: far, level: ground, area: "POLYGON ((20.5 0, 21 0, 21 1, 20.5 1, 20.5 0))"}
groups:
  - {id: "=guests, all", level: ground, area: "POLYGON ((0 0, 8 0, 8 10, 0 10, 0 0))", count: 160}
  - {id: band, level: gallery, positions: [[1, 1], [2, 2], [3, 3]]}
"""


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_OPTIONS)
        page = browser.new_page(viewport={"width": 900, "height": 500})
        page.set_default_timeout(60_000)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on(
            "request",
            lambda request: (
                request.url.startswith(("http://127.0.0.1:", "file:")) or errors.append(request.url)
            ),
        )
        yield page
        assert errors == []


@pytest.fixture
def write_scenario(tmp_path):
    def write(**scenario):
        (tmp_path / "scenario.json").write_text(json.dumps(scenario))
        return tmp_path / "scenario.json"

    return write


@pytest.fixture(scope="session")
def rooms(tmp_path_factory):
    path = tmp_path_factory.mktemp("rooms") / "rooms.yaml"
    path.write_text(SCENARIO)
    return path


@pytest.fixture(scope="session")
def baseline(rooms):
    run_throng("reference", rooms, "--output", rooms.with_name("baseline"), "--threads", 1)
    return rooms.with_name("baseline")


@pytest.fixture(scope="session")
def stairs_closed(rooms):
    run_throng(
        "reference", rooms, "--output", rooms.with_name("closed"), "--threads", 1, "--close", "stairs@1"
    )
    return rooms.with_name("closed")


@pytest.fixture(scope="session")
def cut_off(rooms):
    run_throng("reference", rooms, "--output", rooms.with_name("cut-off"), "--threads", 1, "--ticks", 80)
    return rooms.with_name("cut-off")


@pytest.fixture(autouse=True)
def select_binary(monkeypatch):
    monkeypatch.setenv("THRONG_BINARY", str(THRONG_BINARY))
