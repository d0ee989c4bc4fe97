import json
import urllib.parse
import urllib.request

import pytest
import throng
from throng_cli import EXIT_BAD_INPUT, call_throng, run_throng, start_cluster


def format_box(x0, y0, x1, y1):
    return f"POLYGON (({x0} {y0}, {x1} {y0}, {x1} {y1}, {x0} {y1}, {x0} {y0}))"


# A square with two gates, and an avenue with a side street, which a walkway crosses.
TOWN = {
    "levels": [{"id": "ground", "walkable": format_box(90, -20, 110, 20)}],
    "exits": [
        {"id": "north-gate", "area": format_box(98, 19, 102, 20)},
        {"id": "south-gate", "area": format_box(98, -20, 102, -19)},
        {"id": "west-end", "area": format_box(-10, -10, 0, 10)},
        {"id": "east-end", "area": format_box(600, -10, 610, 10)},
    ],
    "groups": [
        {"id": "visitors", "area": format_box(90, 8, 110, 16), "count": 30, "exits": ["south-gate"]},
        {"id": "staff", "area": format_box(90, -16, 110, -8), "count": 10},
    ],
    "sources": [{"id": "arrivals", "area": format_box(92, 10, 108, 14), "count": 10, "end": 20}],
    "roads": [
        {"id": "west-avenue", "line": [[0, 0], [300, 0]]},
        {"id": "east-avenue", "line": [[300, 0], [600, 0]]},
        {"id": "side-street", "line": [[300, -200], [300, 0], [300, 200]]},
    ],
    "vehicles": [
        {"id": "outbound", "count": 80, "from": [20, 0], "exits": ["east-end"], "end": 20},
        {"id": "inbound", "count": 8, "from": [560, 0], "exits": ["west-end"], "end": 30},
        {"id": "side", "count": 10, "from": [300, 180], "exits": ["east-end"], "end": 30},
    ],
}
VARIANTS = [
    {"id": "unchanged"},
    {"id": "gate shut", "events": [{"time": 4, "close": "south-gate"}]},
    {"id": "contraflow", "events": [{"time": 30, "contraflow": "*-avenue", "toward": [600, 0]}]},
    {
        "id": "more-visitors",
        "patch": {
            "groups": [
                {"id": "visitors", "count": 45},
                {"id": "guests", "positions": [[100, 10]]},
            ],
            "vehicles": [{"id": "outbound", "count": 70}, {"id": "inbound", "count": 12}],
        },
        "remove": ["staff"],
        "events": [{"time": 1, "close": "north-gate"}],
    },
]
SMALL_REGIONS = {"split_threshold": 12, "merge_threshold": 3}


@pytest.fixture(scope="module")
def town(tmp_path_factory):
    path = tmp_path_factory.mktemp("town") / "town.json"
    path.write_text(json.dumps(TOWN | {"variants": VARIANTS}))
    return path


@pytest.fixture(scope="module")
def references(town):
    """The directory of the reference run of each variant, and under None that of the baseline."""
    directories = {}
    for variant in [None] + [variant["id"] for variant in VARIANTS]:
        directories[variant] = town.with_name(variant or "baseline")
        options = ("--variant", variant) if variant else ()
        run_throng("reference", town, *options, "--threads", 1, "--output", directories[variant])
    return directories


def read_digests(run):
    return run_throng("digest", run)


def read_error(*arguments):
    result = call_throng(*arguments)
    assert result.returncode == EXIT_BAD_INPUT, result.stderr
    return result.stderr


def test_listing_variants_changes_no_trajectory(references, write_scenario, tmp_path):
    run_throng("reference", write_scenario(**TOWN), "--threads", 1, "--output", tmp_path / "plain")
    for name, run in (("plain", tmp_path / "plain"), ("listed", references[None])):
        run_throng("export", run, "--format", "csv", "--output", tmp_path / f"{name}.csv")
    assert (tmp_path / "plain.csv").read_bytes() == (tmp_path / "listed.csv").read_bytes()
    assert read_digests(references["unchanged"]) == read_digests(references[None])


@pytest.mark.parametrize(("variant", "last_shared_tick"), [("gate shut", 40), ("contraflow", 349)])
def test_fork_equals_its_whole_run(references, tmp_path, variant, last_shared_tick):
    with throng.Run(references[None]) as baseline:
        for tick in (None, 17):
            fork = baseline.fork(tick, variant=variant, output=tmp_path / f"fork-{tick}")
            assert read_digests(fork.location) == read_digests(references[variant])
        comparison = baseline.compare(fork)
        assert comparison["first_different_tick"] == last_shared_tick + 1
        assert comparison["variant"] == {"a": None, "b": variant}
        with pytest.raises(throng.InputError, match=f"after tick {last_shared_tick}"):
            baseline.fork(last_shared_tick + 1, variant=variant, output=tmp_path / "late")
        with pytest.raises(throng.InputError, match="already"):
            fork.fork(variant="unchanged", output=tmp_path / "second")
        with pytest.raises(throng.InputError, match="is no fork"):
            baseline.fork(variant="more-visitors", output=tmp_path / "patched")


def test_cluster_runs_forks_and_studies_variants_as_the_reference(town, references, tmp_path):
    with start_cluster(tmp_path / "cluster", "--nodes", 3, "--threads", 1) as cluster:
        baseline = throng.submit_scenario(town, cluster.url, **SMALL_REGIONS).wait(timeout=300)
        runs = {
            None: baseline,
            "contraflow": baseline.fork(variant="contraflow", **SMALL_REGIONS),
            "more-visitors": throng.submit_scenario(town, cluster.url, variant="more-visitors"),
        }

        with urllib.request.urlopen(f"{baseline.location}/variants") as response:
            assert [variant["id"] for variant in json.load(response)] == [entry["id"] for entry in VARIANTS]
        query = urllib.parse.urlencode({"id": "gate shut"}, quote_via=urllib.parse.quote)
        with urllib.request.urlopen(f"{baseline.location}/variant?{query}") as response:
            variant = json.load(response)
        cluster_url, baseline_id = cluster.get_status()["leader_url"], baseline.location.rpartition("/")[2]
        fork = {"tick": variant["last_shared_tick"], "ancestors": [baseline_id]}
        body = json.dumps({"definition": variant["definition"], "fork": fork}).encode()
        request = urllib.request.Request(f"{cluster_url}/runs", body, {"Content-Type": "application/json"})
        with urllib.request.urlopen(request) as response:
            runs["gate shut"] = throng.Run(f"{cluster_url}/runs/{json.load(response)['run']}")

        for name, run in runs.items():
            with run:
                assert read_digests(run.wait(timeout=300).location) == read_digests(references[name])
        assert list(throng.list_runs(cluster.url)["variant"]) == [name or "" for name in runs]
        study = throng.run_study(town, tmp_path / "cluster-study", seeds=2, cluster=cluster.url)
    assert study == throng.run_study(town, tmp_path / "local-study", seeds=2, threads=2)
    assert [variant["variant"] for variant in study["variants"]] == [entry["id"] for entry in VARIANTS]
    for variant in study["variants"]:
        report = json.loads(run_throng("report", references[variant["variant"]], "--json"))
        assert (report["variant"], report["ticks"]) == (variant["variant"], variant["runs"][0]["ticks"])
    unchanged, _, contraflow, _ = study["variants"]
    assert {change["mean"] for change in unchanged["difference"].values()} == {0}
    assert contraflow["difference"]["evacuation_time"]["mean"] < -20


def test_local_run_of_a_contraflow_has_the_digests_of_the_reference(town, references, tmp_path):
    run = throng.run_scenario(
        town, tmp_path / "run", variant="contraflow", nodes=3, threads=1, **SMALL_REGIONS
    )
    assert read_digests(run.location) == read_digests(references["contraflow"])


def list_group_ids(run, tmp_path):
    """By group, the IDs of its agents."""
    run_throng("export", run, "--format", "csv", "--every", 5, "--output", tmp_path / "agents.csv")
    ids = {}
    for line in (tmp_path / "agents.csv").read_text().splitlines()[1:]:
        fields = line.split(",")
        ids.setdefault(fields[-1], set()).add(int(fields[2]))
    return ids


def test_patch_keeps_the_ids_of_the_baseline_and_numbers_added_agents_last(references, tmp_path):
    baseline = list_group_ids(references[None], tmp_path)
    assert set().union(*baseline.values()) == set(range(148))
    assert list_group_ids(references["more-visitors"], tmp_path) == {
        "visitors": baseline["visitors"] | set(range(148, 163)),
        "guests": {163},
        "arrivals": baseline["arrivals"],
        "outbound": set(sorted(baseline["outbound"])[:70]),
        "inbound": baseline["inbound"] | set(range(164, 168)),
        "side": baseline["side"],
    }
    comparison = json.loads(run_throng("compare", references[None], references["more-visitors"], "--json"))
    assert comparison["person_count"] == {"a": 148, "b": 148, "difference": 0}
    assert comparison["groups"]["visitors"]["person_count"]["difference"] == 15


def make_gates(width):
    return [
        {
            "id": f"gate-{index}",
            "line": [[20 * index + 10 - width / 2, 41], [20 * index + 10 + width / 2, 41]],
        }
        for index in range(4)
    ]


def make_stadium_level(width):
    passages = [
        format_box(20 * index + 10 - width / 2, 39, 20 * index + 10 + width / 2, 43) for index in range(4)
    ]
    polygons = [format_box(0, 0, 80, 40), format_box(0, 42, 80, 48), *passages]
    return {"id": "ground", "walkable": f"GEOMETRYCOLLECTION ({', '.join(polygons)})"}


def test_wider_gates_save_the_calculated_time(write_scenario, tmp_path):
    (tmp_path / "plans").mkdir()
    (tmp_path / "plans/wide.wkt").write_text(make_stadium_level(5)["walkable"])
    patch = {"levels": [{"id": "ground", "walkable": {"file": "wide.wkt"}}], "doors": make_gates(5)}
    (tmp_path / "plans/wide.yaml").write_text(json.dumps(patch))
    scenario = write_scenario(
        levels=[make_stadium_level(4)],
        doors=[gate | {"flow_limit": 1.37} for gate in make_gates(4)],
        exits=[{"id": "street", "area": format_box(0, 47, 80, 48)}],
        groups=[{"id": "crowd", "area": format_box(0, 0, 80, 39), "count": 6000}],
        variants=[{"id": "wide-gates", "patch": {"file": "plans/wide.yaml"}}],
    )
    study = throng.run_study(scenario, tmp_path / "study", seeds=1, threads=2)
    saving = 6000 / (0.98 * 1.37) * (1 / 16 - 1 / 20)
    assert study["variants"][0]["difference"]["evacuation_time"]["mean"] == pytest.approx(-saving, rel=0.15)


def test_base_is_merged_and_errors_name_their_own_file(tmp_path):
    (tmp_path / "map").mkdir()
    (tmp_path / "map/floor.wkt").write_text(format_box(0, 0, 20, 10))
    base = f"""levels: [{{id: ground, walkable: {{file: floor.wkt}}}}]
exits:
  - {{id: east, area: "{format_box(19, 0, 20, 10)}", flow_limit: 0.5}}
  - {{id: west, area: "{format_box(0, 0, 1, 10)}"}}
groups: [{{id: crowd, positions: [[5, 5]]}}]
events: [{{time: 9, close: west}}]
"""
    (tmp_path / "map/base.yaml").write_text(base)
    scenario = tmp_path / "plan.yaml"
    scenario.write_text(
        "base: map/base.yaml\nremove: west\nexits: [{id: east, flow_limit: null}]\ngroups: []\n"
        f'sources: [{{id: arrivals, area: "{format_box(2, 2, 8, 8)}", count: 7}}]\n'
    )
    summary = run_throng("check", scenario)
    assert "0 at the start, 7 from sources" in summary
    assert "exits: 1;" in summary
    assert "events: 0" in summary

    (tmp_path / "map/base.yaml").write_text(base.replace("flow_limit", "flow_limt"))
    assert f"{tmp_path}/map/base.yaml:3: 'east': unknown key 'flow_limt'" in read_error("check", scenario)
    (tmp_path / "map/base.yaml").write_text(base + "doors: [\n")
    assert f"{tmp_path}/map/base.yaml:8: invalid YAML" in read_error("check", scenario)
    (tmp_path / "map/base.yaml").write_text("base: ../plan.yaml\n")
    assert "form a cycle" in read_error("check", scenario)
    (tmp_path / "map/base.yaml").unlink()
    assert f"{scenario}:1: " in read_error("check", scenario)


@pytest.mark.parametrize(
    ("variant", "expected"),
    [
        ({"remove": ["staf"]}, "remove: no object has the ID 'staf'; did you mean 'staff'?"),
        ({"remove": ["south-gate"]}, "'visitors': exits: no exit has the ID 'south-gate'"),
        ({"patch": {"group": []}}, "unknown key 'group'; did you mean 'groups'?"),
        ({"patch": {"groups": [{"id": "staff", "count": -1}]}}, "'staff': count:"),
        ({"patch": {"groups": [{"id": "staff"}, {"id": "staff"}]}}, "duplicate ID"),
        ({"patch": {"seed": 3}}, "a patch cannot have the key 'seed'"),
        ({"patch": {"file": "absent.yaml"}}, "absent.yaml"),
        ({"patch": [1]}, "patch: expected a mapping"),
        ({"events": [{"time": 1, "close": "gate"}]}, "'faulty': event number 1: close: no exit or door"),
        ({"events": [{"time": 1, "start": "staff"}]}, "has the ID 'staff'; it names the group"),
        ({"evnts": []}, "did you mean 'events'?"),
    ],
)
def test_check_finds_the_faults_of_every_variant(write_scenario, variant, expected):
    error = read_error("check", write_scenario(**TOWN, variants=[{"id": "faulty"} | variant]))
    assert expected in error
    assert "'faulty'" in error


def test_unknown_variant_and_too_many_variants_are_refused(town, write_scenario, tmp_path):
    for command in ("run", "reference", "study"):
        error = read_error(command, town, "--variant", "contraflw", "--output", tmp_path / command)
        assert "no variant has the ID 'contraflw'; the scenario has unchanged, gate shut, contraflow" in error
    variants = [{"id": f"variant-{index}"} for index in range(1001)]
    assert "variants: 1000" in run_throng("check", write_scenario(**TOWN, variants=variants[:1000]))
    assert "limit of 1000" in read_error("check", write_scenario(**TOWN, variants=variants))


@pytest.fixture
def district(write_scenario, tmp_path):
    """2,400 residents along the west half of a two-way avenue, whose west end floods."""
    rows = [f"{100 + 200 * index},0,600" for index in range(4)]
    (tmp_path / "census.csv").write_text("\n".join(["x,y,population", *rows]))
    return write_scenario(
        levels=[{"id": "ground", "walkable": format_box(0, 6, 820, 10)}],
        exits=[
            {"id": "shelter", "area": format_box(0, 6, 820, 7)},
            {"id": "motorway", "area": format_box(1200, -10, 1220, 10)},
        ],
        roads=[{"id": "avenue", "line": [[1200, 0], [0, 0]]}],
        evacuation_zones=[
            {"id": "west", "area": format_box(0, -50, 400, 50), "start": 200},
            {"id": "east", "area": format_box(400, -50, 800, 50)},
        ],
        households=[
            {
                "id": "residents",
                "census": {"file": "census.csv", "count": "population", "x": "x", "y": "y", "radius": 100},
                "size": 4,
                "departure": {"uniform": [0, 100]},
                "modes": [{"id": "car", "kind": "vehicle", "share": 1}, {"id": "walk", "share": 0}],
            }
        ],
        hazards=[
            {"id": "flood", "arrival": {"area": format_box(0, -50, 200, 50)}, "start": 300, "catches": True}
        ],
        measurements=[{"id": "cordon", "line": [[1000, 20], [1000, -20]]}],
        variants=[
            {"id": "early-order", "events": [{"time": 60, "start": "west"}]},
            {"id": "late-flood", "events": [{"time": 3000, "start": "flood"}]},
            {"id": "contraflow", "events": [{"time": 30, "contraflow": "avenue", "toward": [1200, 0]}]},
            {
                "id": "half-walk",
                "patch": {
                    "households": [
                        {
                            "id": "residents",
                            "modes": [{"id": "car", "share": 0.5}, {"id": "walk", "share": 0.5}],
                        }
                    ]
                },
            },
        ],
    )


def test_study_of_a_district_tests_persons_on_a_cluster_as_locally(district, tmp_path):
    text = run_throng("study", district, "--seeds", 2, "--threads", 2, "--output", tmp_path / "local")
    study = json.loads((tmp_path / "local/study.json").read_text())
    with start_cluster(tmp_path / "cluster", "--nodes", 2, "--threads", 1) as cluster:
        assert throng.run_study(district, tmp_path / "remote", seeds=2, cluster=cluster.url) == study
    baseline = study["baseline"]
    early, late_flood, contraflow, half_walk = study["variants"]
    caught_count = baseline["statistics"]["caught_count"]["mean"]
    assert caught_count > 0
    assert baseline["evacuation_zones"]["west"]["statistics"]["caught_count"]["mean"] == caught_count
    assert baseline["hazards"]["flood"]["statistics"]["caught_count"]["mean"] == caught_count
    assert baseline["measurements"]["cordon"]["statistics"]["persons_forward"]["mean"] + baseline[
        "measurements"
    ]["cordon"]["statistics"]["persons_backward"]["mean"] == pytest.approx(2400 - caught_count)
    assert baseline["statistics"]["clearance_time_100"] is None
    assert [(road["road"], road["direction"]) for road in contraflow["bottlenecks"]] == [
        ("avenue", "backward")
    ]
    assert late_flood["difference"]["caught_count"]["mean"] == -caught_count
    assert early["evacuation_zones"]["west"]["difference"]["caught_count"]["mean"] < 0
    assert contraflow["difference"]["vehicle_delay_hours"]["mean"] < 0
    assert contraflow["difference"]["clearance_time_50"]["mean"] < -100
    assert (half_walk["person_count"], baseline["agent_count"]) == (2400, 600)
    assert half_walk["agent_count"] == pytest.approx(1500, abs=10)
    assert "late-flood: all 2,400 persons are evacuated in every run." in text
    assert "90% clear (s)" in (tmp_path / "local/study.html").read_text()
    assert "clearance_time_90" in (tmp_path / "local/study.csv").read_text().splitlines()[0]


def test_forks_of_a_district_equal_their_whole_runs_and_compare_by_person(district, tmp_path):
    def run_reference(name, *options):
        run_throng("reference", district, *options, "--threads", 1, "--output", tmp_path / name)
        return tmp_path / name

    baseline = throng.run_scenario(district, tmp_path / "baseline", nodes=2, threads=1, split_threshold=40)
    for variant, last_shared_tick in (("early-order", 600), ("late-flood", 3000), ("contraflow", 349)):
        fork = baseline.fork(variant=variant, output=tmp_path / f"fork-{variant}", nodes=2, threads=1)
        assert read_digests(fork.location) == read_digests(run_reference(variant, "--variant", variant))
        assert baseline.compare(fork)["first_different_tick"] > last_shared_tick
    with throng.Run(tmp_path / "contraflow") as contraflow:
        # Cars appear at their own homes, in whichever direction the avenue is drawn.
        cars = contraflow.read_frame(1000)
        assert len(cars) > 20
        assert cars["x"].min() > 390

    half_walk = run_reference("half-walk", "--variant", "half-walk")
    comparison = baseline.compare(throng.Run(half_walk))
    assert comparison["person_count"] == {"a": 2400, "b": 2400, "difference": 0}
    assert comparison["modes"]["walk"]["person_count"]["difference"] == pytest.approx(1200, abs=12)
    assert comparison["evacuation_zones"]["east"]["clearance_time_90"]["difference"] < 0
    text = run_throng("compare", baseline.location, half_walk, "--text")
    assert "more persons are not evacuated" in text
    assert "zone east" in text
