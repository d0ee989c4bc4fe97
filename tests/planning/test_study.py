import csv
import json
import signal
import statistics
import subprocess

import pytest
from throng_cli import (
    EXIT_BAD_INPUT,
    EXIT_UNAVAILABLE,
    call_throng,
    make_command,
    run_throng,
    start_cluster,
    wait_until,
)

# A hall with a narrow and a wide way out, and far from it a slow walker who is always the last to leave.
HALL = {
    "levels": [
        {
            "id": "ground",
            "walkable": "MULTIPOLYGON (((0 0, 14 0, 14 14, 0 14, 0 0)),"
            " ((-3 6.4, 1 6.4, 1 7.6, -3 7.6, -3 6.4)),"
            " ((13 6, 17 6, 17 8, 13 8, 13 6)), ((0 50, 150 50, 150 52, 0 52, 0 50)))",
        }
    ],
    "exits": [
        {"id": "narrow", "area": "POLYGON ((-3 6.4, -2 6.4, -2 7.6, -3 7.6, -3 6.4))"},
        {"id": "wide", "area": "POLYGON ((16 6, 17 6, 17 8, 16 8, 16 6))"},
        {"id": "unused", "area": "POLYGON ((0 50, 1 50, 1 52, 0 52, 0 50))"},
        {"id": "path-end", "area": "POLYGON ((149 50, 150 50, 150 52, 149 52, 149 50))"},
    ],
    "profiles": [{"id": "slow", "speed": 0.25}],
    "groups": [
        {"id": "crowd", "area": "POLYGON ((0 0, 14 0, 14 14, 0 14, 0 0))", "count": 200},
        {"id": "walker", "positions": [[80, 51]], "profile": "slow"},
    ],
}


def run_study(scenario, directory, *options):
    """Returns the standard output and study.json."""
    text = run_throng("study", scenario, *options, "--threads", 2, "--output", directory)
    return text, json.loads((directory / "study.json").read_text())


def test_study_pairs_seeds_and_gives_the_interval_of_the_difference(rooms, tmp_path):
    options = ("--seed", 20, "--seeds", 5, "--close", "near", "--variant", "stairs")
    text = run_throng("study", rooms, *options, "--output", tmp_path / "study")
    study = json.loads((tmp_path / "study/study.json").read_text())
    near_closed, stairs_closed = study["variants"]

    run_throng("reference", rooms, "--seed", 23, "--close", "near", "--output", tmp_path / "single")
    assert (
        run_throng("digest", tmp_path / "single")
        .splitlines()[-1]
        .startswith(f"{near_closed['runs'][3]['ticks']},0,")
    )

    differences = [
        variant["evacuation_time"] - baseline["evacuation_time"]
        for baseline, variant in zip(study["baseline"]["runs"], near_closed["runs"], strict=True)
    ]
    mean = statistics.mean(differences)
    half_width = 2.7764 * statistics.stdev(differences) / 5**0.5
    result = near_closed["difference"]["evacuation_time"]
    assert result["confidence_interval"] == pytest.approx([mean - half_width, mean + half_width], abs=0.01)
    assert result["percentile_95"] == pytest.approx(max(differences))

    assert stairs_closed["difference"]["evacuation_time"] is None
    assert "closed stairs@0: 5 of 5 runs end with agents remaining" in text
    assert len((tmp_path / "study/study.csv").read_text().splitlines()) == 1 + 3 * 5


def test_verdict_reports_a_delay_that_the_last_agent_hides(write_scenario, tmp_path):
    options = ("--seeds", 5, "--close", "wide", "--variant", "unused")
    text, study = run_study(write_scenario(**HALL), tmp_path / "study", *options)
    wide, unused = study["variants"]
    assert wide["difference"]["evacuation_time"]["mean"] == 0
    assert not wide["difference"]["evacuation_time"]["is_beyond_chance"]
    for key in ("evacuation_time_50", "evacuation_time_95"):
        assert wide["difference"][key]["is_beyond_chance"]
    assert wide["groups"]["crowd"]["evacuation_time"]["is_beyond_chance"]
    assert list(wide["groups"]) == ["crowd"]
    assert unused["groups"] == {}
    wide_verdict, unused_verdict = text.splitlines()[-2:]
    assert "Changes beyond chance: 50% time +" in wide_verdict
    assert "Groups that change beyond chance: crowd" in wide_verdict
    assert "within chance" in unused_verdict
    assert "beyond chance" not in unused_verdict


def test_verdict_reports_a_change_of_one_group_alone(write_scenario, tmp_path):
    early_walker = HALL["groups"][1] | {"positions": [[140, 51]]}
    late_walker = HALL["groups"][1] | {"id": "late", "positions": [[2, 51]], "start_delay": 700}
    scenario = write_scenario(**HALL | {"groups": [HALL["groups"][0], early_walker, late_walker]})
    text, study = run_study(scenario, tmp_path / "study", "--seeds", 3, "--close", "path-end")
    assert study["variants"][0]["difference"]["evacuation_time"]["mean"] == 0
    assert "Groups that change beyond chance: walker (50% time +" in text


def test_close_each_ranks_every_exit_with_one_seed(page, write_scenario, tmp_path):
    text, study = run_study(write_scenario(**HALL), tmp_path / "study", "--close-each", "exit", "--seeds", 1)
    ranking = sorted(study["variants"], key=lambda variant: variant["rank"])
    assert [variant["closures"] for variant in ranking] == [
        ["wide@0"],
        ["narrow@0"],
        ["path-end@0"],
        ["unused@0"],
    ]
    assert ranking[0]["worsened_locations"][0]["near"] == "narrow"
    assert ranking[0]["busier_passages"][0]["id"] == "narrow"
    assert "One seed cannot separate" in text
    assert "beyond chance" not in text
    page.goto((tmp_path / "study/study.html").as_uri())
    first_row = page.locator(".ranking tbody tr").first.inner_text()
    assert all(part in first_row for part in ("1. closed wide@0", "crowd (+", "near narrow"))


def test_variant_that_traps_agents_ranks_first(rooms, tmp_path):
    kinds = ("--close-each", "exit", "--close-each", "connector@1")
    text, study = run_study(rooms, tmp_path / "study", *kinds, "--variant", "stairs,open:stairs@5")
    assert "closed stairs@1: 1 of 1 runs end with agents remaining (1 run trapped)" in text
    first = next(variant for variant in study["variants"] if variant["rank"] == 1)
    assert first["closures"] == ["stairs@1"]
    assert first["difference"]["mean_evacuation_time"] is None
    rows = csv.DictReader((tmp_path / "study/study.csv").read_text().splitlines())
    assert {row["case"]: (row["end_reason"], row["not_evacuated_count"]) for row in rows} == {
        "baseline": ("evacuated", "0"),
        "closed stairs@0 and opened stairs@5": ("evacuated", "0"),
        "closed near@0": ("evacuated", "0"),
        "closed far@0": ("evacuated", "0"),
        "closed stairs@1": ("trapped", "3"),
    }


@pytest.mark.parametrize(
    ("kind", "message"), [("road", "has none"), ("exits", "expected exit"), ("exit@soon", "@SECONDS")]
)
def test_close_each_refuses_what_it_cannot_close(rooms, tmp_path, kind, message):
    result = call_throng("study", rooms, "--close-each", kind, "--output", tmp_path / "study")
    assert result.returncode == EXIT_BAD_INPUT
    assert message in result.stderr


def test_study_on_a_cluster_survives_faults_and_equals_the_local_one(rooms, tmp_path):
    # These variants share no ticks with the baseline, some of its ticks, and all of them.
    options = ("--seeds", 2, "--close", "stairs", "--variant", "near@12", "--variant", "far@190")
    run_study(rooms, tmp_path / "local", *options)
    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--threads", 1) as cluster:
        command = make_command(
            "study", rooms, *options, "--cluster", cluster.url, "--output", tmp_path / "remote"
        )
        nodes = cluster.list_processes("node")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as study:
            wait_until(
                lambda: any(run["committed_tick_count"] for run in cluster.get_status().get("runs", []))
            )
            study.send_signal(signal.SIGSTOP)
            cluster.kill_processes([cluster.find_leader(), nodes[0]])
            study.send_signal(signal.SIGCONT)
            assert study.wait(timeout=600) == 0
        assert cluster.get_status()["runs"] == []
    for name in ("study.csv", "study.json"):
        assert (tmp_path / "remote" / name).read_text() == (tmp_path / "local" / name).read_text()


def test_interrupted_study_leaves_no_run_on_the_cluster(rooms, tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        other_run = cluster.submit_run(rooms, "--ticks", 5)
        arguments = ("study", rooms, "--seeds", 500, "--close", "near", "--cluster", cluster.url)
        command = make_command(*arguments, "--output", tmp_path / "study")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as study:
            assert "finished 0 of 1000 runs" in next(line for line in study.stderr if "finished" in line)
            wait_until(lambda: len(cluster.get_status().get("runs", [])) > 3)
            study.terminate()
            study.communicate()
            assert study.returncode == -signal.SIGTERM
        assert [run["run"] for run in cluster.get_status()["runs"]] == [other_run[-16:]]
    assert call_throng(*arguments, "--output", tmp_path / "other").returncode == EXIT_UNAVAILABLE


def make_box(x0, x1):
    return f"POLYGON (({x0} 0, {x1} 0, {x1} 4, {x0} 4, {x0} 0))"


def test_no_figure_or_rank_favours_a_variant_that_traps_people(write_scenario, tmp_path):
    scenario = write_scenario(
        levels=[{"id": "ground", "walkable": make_box(0, 60)}],
        doors=[{"id": "office", "line": [[55, 0], [55, 4]]}],
        exits=[{"id": "far", "area": make_box(0, 1)}, {"id": "near", "area": make_box(49, 50)}],
        groups=[
            {"id": "visitors", "area": make_box(42, 48), "count": 10},
            {"id": "staff", "area": make_box(56, 60), "count": 3, "start_delay": 20},
        ],
    )
    for index, variants in enumerate([("office", "office,near"), ("office,near", "office")]):
        directory = tmp_path / str(index)
        _, study = run_study(scenario, directory, *(f"--variant={variant}" for variant in variants))
        ranks = {name: variant["rank"] for name, variant in zip(variants, study["variants"], strict=True)}
        assert ranks == {"office,near": 1, "office": 2}
        assert study["baseline"]["statistics"]["mean_evacuation_time"]["mean"] > 0
        assert [variant["statistics"]["mean_evacuation_time"] for variant in study["variants"]] == [None] * 2


@pytest.mark.parametrize(("seed_count", "is_marked"), [(1, True), (5, False)])
def test_groups_that_suffer_by_chance_are_marked(write_scenario, tmp_path, seed_count, is_marked):
    run_study(
        write_scenario(**HALL),
        tmp_path / "study",
        "--seeds",
        seed_count,
        "--close",
        "wide",
        "--variant",
        "unused",
    )
    cell = (tmp_path / "study/study.html").read_text().partition("crowd (+")[2].partition(")")[0]
    assert cell.endswith(" s, may be chance" if is_marked else " s")


def test_a_report_does_not_replace_the_page_of_a_study(rooms, baseline, tmp_path):
    run_study(rooms, tmp_path, "--seeds", 1, "--close", "near")
    assert call_throng("report", baseline, "--output", tmp_path / "study.html").returncode == EXIT_BAD_INPUT


def test_runs_that_are_cut_off_show_their_trapped_agents(write_scenario, tmp_path):
    scenario = write_scenario(
        duration=15,
        levels=[{"id": "ground", "walkable": make_box(0, 60)}],
        doors=[{"id": "office", "line": [[55, 0], [55, 4]]}],
        exits=[{"id": "far", "area": make_box(0, 1)}, {"id": "near", "area": make_box(49, 50)}],
        groups=[
            {"id": "visitors", "area": make_box(42, 48), "count": 10},
            {"id": "staff", "area": make_box(56, 60), "count": 3, "start_delay": 13},
        ],
    )
    # They delay nobody, trap 3 agents, and delay 10 beyond the end.
    variants = ("--variant=near@14", "--variant=office", "--variant=near")
    _, study = run_study(scenario, tmp_path / "study", *variants)
    assert [variant["rank"] for variant in study["variants"]] == [3, 2, 1]
    assert "Of those, 3 are trapped." in (tmp_path / "study/study.html").read_text()
    for name in ("near", "office"):
        run_throng("reference", scenario, "--close", name, "--output", tmp_path / name)
    assert "B has 3 more agents who are trapped" in run_throng(
        "compare", tmp_path / "near", tmp_path / "office"
    )


def test_verdict_of_two_seeds_reports_agents_who_are_trapped_with_both(rooms, tmp_path):
    text, _ = run_study(rooms, tmp_path / "study", "--seeds", 2, "--variant", "stairs", "--variant", "far")
    verdicts = dict(line.split(": ", 1) for line in text.splitlines()[-2:])
    assert "With every seed, more agents are trapped" in verdicts["closed stairs@0"]
    assert "agents not evacuated +" not in verdicts["closed stairs@0"]
    assert "trapped" not in verdicts["closed far@0"]


def test_verdict_of_two_seeds_reports_vehicles_that_cannot_start_with_both(write_scenario, tmp_path):
    scenario = write_scenario(
        levels=HALL["levels"],
        exits=HALL["exits"][:2],
        groups=[HALL["groups"][0]],
        roads=[{"id": "street", "line": "LINESTRING (-200 -10, 260 -10)"}],
        vehicles=[{"id": "cars", "count": 50, "from": [-200, -10], "to": [260, -10], "end": 120}],
    )
    options = ("--seeds", 2, "--variant", "street@30", "--variant", "narrow", "--variant", "wide")
    text, _ = run_study(scenario, tmp_path / "study", *options)
    verdicts = dict(line.split(": ", 1) for line in text.splitlines()[-3:])
    assert "agents not evacuated +" not in verdicts["closed street@30"].partition("No clear change")[2]
    assert "With every seed, fewer agents are evacuated" in verdicts["closed street@30"]
    assert "With every seed" not in verdicts["closed narrow@0"]
