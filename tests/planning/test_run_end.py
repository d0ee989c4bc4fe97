import json
import subprocess

import pytest
from throng_cli import EXIT_BAD_INPUT, call_throng, make_command, run_throng, start_cluster, wait_until

ROOM = {
    "levels": [{"id": "ground", "walkable": "POLYGON ((0 0, 20 0, 20 10, 0 10, 0 0))"}],
    "exits": [{"id": "east", "area": "POLYGON ((19 4, 20 4, 20 6, 19 6, 19 4))"}],
}
CORNER = "POLYGON ((1 1, 3 1, 3 3, 1 3, 1 1))"
GROUP = {"id": "visitors", "area": CORNER, "count": 5}
# With the exit closed, the first agents of this source fill the closet and block the others.
BLOCKED_SOURCE = {
    "levels": [{"id": "ground", "walkable": "POLYGON ((0 0, 3 0, 3 2, 0 2, 0 0))"}],
    "exits": [{"id": "east", "area": "POLYGON ((2.5 0, 3 0, 3 2, 2.5 2, 2.5 0))"}],
    "sources": [{"id": "train", "area": "POLYGON ((0 0, 2 0, 2 2, 0 2, 0 0))", "count": 100, "end": 10}],
}
# Nobody can pass in this dead end, so those who go in and those who return push each other back and forth.
DEAD_END = "((0 10, 20 10, 20 10.4, 0 10.4, 0 10))"
DEADLOCK = {
    "levels": [{"id": "ground", "walkable": f"POLYGON {DEAD_END}"}],
    "exits": [{"id": "mouth", "area": "POLYGON ((19 10, 20 10, 20 11, 19 11, 19 10))"}],
    "zones": [{"id": "end", "area": "POLYGON ((0 10, 1 10, 1 11, 0 11, 0 10))"}],
    "groups": [
        {"id": "jam", "area": "POLYGON ((2 10, 15 10, 15 11, 2 11, 2 10))", "count": 15, "via": ["end"]}
    ],
}
TIMEOUT_TICKS = 9000


def make_corridor(length):
    walkable = f"POLYGON ((0 0, {length} 0, {length} 4, 0 4, 0 0))"
    return {
        "levels": [{"id": "ground", "walkable": walkable}],
        "exits": [
            {"id": "west", "area": "POLYGON ((0 0, 1 0, 1 4, 0 4, 0 0))"},
            {
                "id": "east",
                "area": f"POLYGON (({length - 1} 0, {length} 0, {length} 4, {length - 1} 4, {length - 1} 0))",
            },
        ],
        "profiles": [{"id": "slow", "speed": 0.1}],
    }


def report_reference_run(scenario, directory, *options):
    run_throng("reference", scenario, *options, "--threads", 1, "--output", directory)
    report = json.loads(run_throng("report", directory, "--json"))
    assert (
        report["agent_count"] == report["removal_count"] + report["remaining_count"] + report["unborn_count"]
    )
    assert report["not_evacuated_count"] == sum(
        group["not_evacuated_count"] for group in report["groups"].values()
    )
    return report


@pytest.mark.parametrize(
    ("changes", "options", "end_reason", "description"),
    [
        ({}, (), "evacuated", "5 of 5 agents evacuated"),
        ({}, ("--close", "east"), "trapped", "5 of 5 agents not evacuated (5 trapped)"),
        ({"duration": 3}, ("--ticks", 31), "duration", "(5 still inside)"),
        ({"duration": 3}, ("--ticks", 29), "ticks", "(5 still inside)"),
        (
            {"duration": 60, "sources": [GROUP | {"id": "late", "start": 100}]},
            (),
            "duration",
            "5 of 10 agents not evacuated (5 yet to appear)",
        ),
    ],
)
def test_report_says_why_the_run_ended(write_scenario, tmp_path, changes, options, end_reason, description):
    report = report_reference_run(
        write_scenario(**ROOM, groups=[GROUP], **changes), tmp_path / "run", *options
    )
    assert (report["state"], report["end_reason"]) == ("finished", end_reason)
    (tmp_path / "run/world.bin").unlink()
    for option in ("--text", "--html"):
        text = run_throng("report", tmp_path / "run", option)
        assert f"; {end_reason}: " in text
        assert description in text
    assert f"run,,end_reason,{end_reason}" in run_throng("report", tmp_path / "run", "--csv").splitlines()


SLOW_SCENARIOS = {
    "walkers in opposite directions": make_corridor(300)
    | {
        "groups": [
            {"id": "a", "positions": [[148, 2]], "profile": "slow", "exits": ["west"]},
            {"id": "b", "positions": [[152, 2]], "profile": "slow", "exits": ["east"]},
        ]
    },
    "dense platoon": make_corridor(300)
    | {
        "groups": [
            {
                "id": "a",
                "area": "POLYGON ((145 0, 148 0, 148 4, 145 4, 145 0))",
                "count": 30,
                "profile": "slow",
            }
        ]
    },
    "start delay": ROOM | {"groups": [GROUP | {"start_delay": 1000}]},
    "late source": ROOM | {"sources": [GROUP | {"start": 1000}]},
    "late opening": ROOM
    | {"groups": [GROUP], "events": [{"time": 0, "close": "east"}, {"time": 1000, "open": "east"}]},
    "wait in a zone": ROOM
    | {
        "zones": [{"id": "stage", "area": CORNER}],
        "groups": [GROUP | {"via": [{"zone": "stage", "until": 1000}]}],
    },
}


@pytest.mark.parametrize("name", SLOW_SCENARIOS)
def test_slow_progress_is_no_stall(write_scenario, tmp_path, name):
    report = report_reference_run(write_scenario(**SLOW_SCENARIOS[name]), tmp_path / "run", "--digests-only")
    assert report["end_reason"] == "evacuated"
    assert min(exit["first_time"] for exit in report["exits"].values() if exit["count"] > 0) > 990


def test_compact_groups_leave_beside_a_deadlock(write_scenario, tmp_path):
    # Nobody in these groups walks alone, and their steps cancel in the sum of the positions.
    corridor = make_corridor(300)
    groups = [
        {"id": f"to-{exit}", "positions": [[x + 0.5 * (i % 2), 1.5 + 0.5 * (i // 2)] for i in range(6)]}
        | {"profile": "slow", "exits": [exit]}
        for exit, x in (("west", 145), ("east", 155))
    ]
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": f"MULTIPOLYGON ({DEAD_END}, ((0 0, 300 0, 300 4, 0 4, 0 0)))"}],
        exits=DEADLOCK["exits"] + corridor["exits"],
        zones=DEADLOCK["zones"],
        profiles=corridor["profiles"],
        groups=DEADLOCK["groups"] + groups,
    )
    report = report_reference_run(scenario, tmp_path / "run", "--digests-only")
    assert (report["end_reason"], report["not_evacuated_count"]) == ("stalled", 15)
    assert report["groups"]["jam"]["not_evacuated_count"] == 15
    assert report["exits"]["west"]["first_time"] > 1.5 * TIMEOUT_TICKS / 10


def test_deadlock_ends_at_the_same_tick_after_a_node_is_killed(write_scenario, tmp_path):
    scenario = write_scenario(**DEADLOCK)
    report = report_reference_run(scenario, tmp_path / "reference", "--digests-only")
    assert (report["end_reason"], report["not_evacuated_count"], report["trapped_count"]) == (
        "stalled",
        15,
        0,
    )
    assert report["ticks"] < 2 * TIMEOUT_TICKS
    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--threads", 1) as cluster:
        run_url = cluster.submit_run(scenario, "--split-threshold", 4, "--merge-threshold", 1, "--rate", 1000)
        kill_tick = report["ticks"] - TIMEOUT_TICKS + 500
        wait_until(lambda: cluster.get_run_status(run_url)["committed_tick_count"] > kill_tick, timeout=600)
        cluster.kill_processes(cluster.list_processes("node")[:1])
        wait_until(lambda: cluster.get_run_status(run_url)["state"] == "finished", timeout=900)
        assert json.loads(run_throng("stats", run_url))["recovery_count"] > 0
        assert run_throng("digest", run_url) == run_throng("digest", tmp_path / "reference")


def test_stalled_variant_has_no_evacuation_time_and_ranks_above_a_slower_one(write_scenario, tmp_path):
    # The dead end only deadlocks without its back exit; without the west exit, the corridor takes longer.
    corridor = make_corridor(100)
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": f"MULTIPOLYGON ({DEAD_END}, ((0 0, 100 0, 100 4, 0 4, 0 0)))"}],
        exits=[*DEADLOCK["exits"], *corridor["exits"], DEADLOCK["zones"][0] | {"id": "back"}],
        zones=DEADLOCK["zones"],
        groups=[*DEADLOCK["groups"], GROUP],
    )
    run_throng(
        "study",
        scenario,
        "--variant",
        "west",
        "--variant",
        "back",
        "--threads",
        1,
        "--output",
        tmp_path / "study",
    )
    slower, stalled = json.loads((tmp_path / "study/study.json").read_text())["variants"]
    assert (slower["end_reasons"], slower["rank"]) == ({"evacuated": 1}, 2)
    assert (stalled["end_reasons"], stalled["rank"]) == ({"stalled": 1}, 1)
    for key in ("evacuation_time", "mean_evacuation_time"):
        assert slower["difference"][key]["mean"] > 0
        assert (stalled["statistics"][key], stalled["difference"][key]) == (None, None)

    report_reference_run(scenario, tmp_path / "baseline")
    assert report_reference_run(scenario, tmp_path / "stalled", "--close", "back")["evacuation_time"] is None
    for side, names in (("A", ("stalled", "baseline")), ("B", ("baseline", "stalled"))):
        assert f"{side} is worse" in run_throng("compare", *(tmp_path / name for name in names), "--text")


def test_slowest_door_is_no_stall(write_scenario, tmp_path):
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": "POLYGON ((0 0, 4 0, 4 2, 8 2, 8 2.3, 4 2.3, 4 4, 0 4, 0 0))"}],
        exits=[{"id": "end", "area": "POLYGON ((7 2, 8 2, 8 2.3, 7 2.3, 7 2))"}],
        doors=[{"id": "hatch", "line": [[5, 2], [5, 2.3]], "flow_limit": 0.01}],
        profiles=[{"id": "child", "radius": 0.1}],
        groups=[GROUP | {"profile": "child"}],
    )
    report = report_reference_run(scenario, tmp_path / "run", "--digests-only")
    assert report["end_reason"] == "evacuated"
    assert report["evacuation_time"] > 4 * 330


def test_run_without_progress_ends_at_the_same_tick_everywhere(write_scenario, tmp_path):
    scenario = write_scenario(**BLOCKED_SOURCE)
    report = report_reference_run(scenario, tmp_path / "reference", "--close", "east")
    assert (report["end_reason"], report["not_evacuated_count"]) == ("trapped", 100)
    assert report["unborn_count"] > 0
    assert report["ticks"] < 30_000
    expected_digests = run_throng("digest", tmp_path / "reference")

    # Each fork starts, like a recovery, from a stored tick well within the time without progress.
    fork_tick = report["ticks"] - 100
    run_throng("fork", tmp_path / "reference", "--tick", fork_tick, "--output", tmp_path / "fork")
    assert run_throng("digest", tmp_path / "fork") == expected_digests
    options = ("--close", "east", "--rate", 1000, "--threads", 1, "--output", tmp_path / "resumed")
    with subprocess.Popen(make_command("run", scenario, *options), stderr=subprocess.DEVNULL) as run:
        wait_until(
            lambda: call_throng("digest", tmp_path / "resumed").stdout.count("\n") > report["ticks"] - 2800,
            timeout=600,
        )
        run.terminate()
    run_throng("run", "--resume", tmp_path / "resumed", "--nodes", 3)
    assert run_throng("digest", tmp_path / "resumed") == expected_digests
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        run_url = cluster.submit_run(
            scenario, "--close", "east", "--split-threshold", 8, "--merge-threshold", 2
        )
        wait_until(lambda: cluster.get_run_status(run_url)["state"] == "finished", timeout=900)
        assert run_throng("digest", run_url) == expected_digests
        for tick in (fork_tick, report["ticks"]):
            assert (
                run_throng("digest", run_throng("fork", run_url, "--tick", tick, "--wait").strip())
                == expected_digests
            )
        reopened_url = run_throng(
            "fork", run_url, "--tick", report["ticks"], "--open", "east", "--wait"
        ).strip()
        assert json.loads(run_throng("report", reopened_url, "--json"))["end_reason"] == "evacuated"


def test_fork_with_an_opening_equals_the_whole_run(rooms, stairs_closed, tmp_path):
    report = report_reference_run(rooms, tmp_path / "whole", "--open", "stairs@5", "--close", "stairs@1")
    assert (report["end_reason"], report["closures"], report["openings"]) == (
        "evacuated",
        ["stairs@1"],
        ["stairs@5"],
    )
    run_throng("fork", stairs_closed, "--tick", 50, "--open", "stairs", "--output", tmp_path / "fork")
    assert run_throng("digest", tmp_path / "fork") == run_throng("digest", tmp_path / "whole")


def test_opening_overrides_the_scenarios_later_closure(write_scenario, tmp_path):
    scenario = write_scenario(**ROOM, groups=[GROUP], events=[{"time": 2, "close": "east"}])
    assert report_reference_run(scenario, tmp_path / "run", "--open", "east")["end_reason"] == "evacuated"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--open", "stair"), "cannot open 'stair'"),
        (("--open", "stairs@-1"), "--open stairs@-1: the time"),
        (("--open", "stairs@2", "--close", "stairs@2"), "at the same time"),
    ],
)
def test_bad_opening_is_refused(rooms, tmp_path, options, message):
    result = call_throng("reference", rooms, *options, "--output", tmp_path / "run")
    assert result.returncode == EXIT_BAD_INPUT
    assert message in result.stderr
