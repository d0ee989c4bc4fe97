import pytest
from throng_cli import run_throng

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
