"""The cache of compiled worlds never changes a result."""

import json
import os

import pytest
from throng_cli import call_throng

# Enough pillars for a world file of over 4 MiB.
PILLAR_ROW_COUNT = 56
DOOR_WARNING = "'gate': the line ends at"


def format_square(x, y, side):
    return f"({x} {y}, {x + side} {y}, {x + side} {y + side}, {x} {y + side}, {x} {y})"


@pytest.fixture
def scenario(tmp_path, monkeypatch):
    monkeypatch.setenv("THRONG_CACHE_DIR", str(tmp_path / "cache"))
    offsets = range(4, 4 + 4 * PILLAR_ROW_COUNT, 4)
    rings = [format_square(0, 0, offsets.stop), *(format_square(x, y, 1) for x in offsets for y in offsets)]
    (tmp_path / "exit.wkt").write_text(f"POLYGON ({format_square(0, 0, 1)})")
    sections = {
        "levels": [{"id": "hall", "walkable": f"POLYGON ({', '.join(rings)})"}],
        "exits": [{"id": "exit", "area": {"file": "exit.wkt"}}],
        "doors": [{"id": "gate", "line": [[10, 0], [10, 2]]}],
        "groups": [{"id": "visitors", "positions": [[3, 3]]}],
    }
    (tmp_path / "hall.json").write_text(json.dumps(sections))
    return tmp_path / "hall.json"


def compile_world(scenario, name):
    """The world file of a new run of `scenario`."""
    output_directory = scenario.parent / name
    result = call_throng("reference", scenario, "--ticks", 1, "--output", output_directory)
    assert result.returncode == 0, result.stderr
    assert DOOR_WARNING in result.stderr
    return (output_directory / "world.bin").read_bytes()


def list_entries(scenario):
    return list((scenario.parent / "cache/worlds").iterdir())


def test_an_entry_is_reused_until_it_is_damaged_or_an_input_changes(scenario):
    expected = compile_world(scenario, "first")
    [entry] = list_entries(scenario)
    contents = entry.read_bytes()
    # A second name shows whether the entry is written again.
    (scenario.parent / "link").hardlink_to(entry)
    assert compile_world(scenario, "cached") == expected
    assert entry.stat().st_nlink == 2

    entry.write_bytes(contents[:100_000] + bytes([contents[100_000] ^ 1]) + contents[100_001:])
    assert compile_world(scenario, "damaged") == expected
    assert entry.read_bytes() == contents

    (scenario.parent / "exit.wkt").write_text(f"POLYGON ({format_square(1, 0, 1)})")
    assert compile_world(scenario, "changed") != expected
    assert len(list_entries(scenario)) == 2


def test_only_entries_are_evicted(scenario):
    compile_world(scenario, "first")
    [entry] = list_entries(scenario)
    user_files = [entry.with_name(name) for name in ("map.osm.pbf", "0" * 32)]
    for path in [entry, *user_files]:
        path.touch()
        # A sparse file that exceeds the size of the cache.
        os.truncate(path, 3 << 30)
        os.utime(path, (0, 0))

    (scenario.parent / "exit.wkt").write_text(f"POLYGON ({format_square(1, 0, 1)})")
    compile_world(scenario, "changed")
    assert [path.exists() for path in [entry, *user_files]] == [False, True, True]
    assert len(list_entries(scenario)) == 3
    for path in user_files:
        path.unlink()


def test_an_unusable_cache_directory_costs_only_time(scenario):
    (scenario.parent / "cache").write_text("not a directory")
    assert compile_world(scenario, "run")
