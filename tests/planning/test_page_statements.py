"""What the viewer and the pages state and draw, in cases that could mislead."""

import re
from urllib.parse import parse_qs, urlsplit

import pytest
import shapely
import shapely.affinity
from playwright.sync_api import expect
from test_viewer import TRAPPED_COLOR, find_pixels
from throng_cli import run_throng, serve_runs

HALL = [{"id": "hall", "walkable": shapely.box(0, 0, 80, 80).wkt}]
LABEL_POSITIONS_SCRIPT = """[...document.querySelectorAll(".labels")].map(
    (labels) => [...labels.children].map(({ style }) => [parseFloat(style.left), parseFloat(style.top)]))"""


def read_caption(page, run, tick):
    with serve_runs(run) as url:
        page.goto(f"{url}#tick={tick}")
        page.locator(".frame", has_text=f"tick {tick}:").wait_for()
        return page.locator(".caption").inner_text()


def test_caption_names_closed_exits_before_closed_doors(page, write_scenario, tmp_path):
    scenario = write_scenario(
        levels=HALL,
        exits=[{"id": f"gate-{x}", "area": shapely.box(x, 0, x + 1, 1).wkt} for x in (0, 10)],
        doors=[{"id": f"door-{x}", "line": [[x, 0], [x, 80]]} for x in range(30, 80, 10)],
        groups=[{"id": "guest", "positions": [[20, 40]]}],
    )
    closures = [f"--close={name}@1" for name in (*(f"door-{x}" for x in range(30, 80, 10)), "gate-0")]
    run_throng("reference", scenario, *closures, "--threads", 1, "--output", tmp_path / "run")
    assert "gate-0" in read_caption(page, tmp_path / "run", 20).split("closed now: ")[1]


def test_caption_lists_an_exit_that_is_full_and_closed_once(page, write_scenario, tmp_path):
    scenario = write_scenario(
        levels=HALL,
        exits=[
            {"id": "ferry", "area": shapely.box(0, 0, 1, 2).wkt, "capacity": 1},
            {"id": "far", "area": shapely.box(79, 78, 80, 80).wkt},
        ],
        groups=[{"id": "guests", "positions": [[2, 1], [15, 1]]}],
    )
    run_throng("reference", scenario, "--close=ferry@20", "--threads", 1, "--output", tmp_path / "run")
    assert read_caption(page, tmp_path / "run", 300).split("closed now: ")[1].count("ferry") == 1


def test_caption_of_a_run_that_was_cut_off_omits_the_internal_end_reason(page, cut_off):
    assert "ticks: cut off" not in read_caption(page, cut_off, 10)


def test_exit_with_two_distant_parts_has_a_label_at_each(page, write_scenario, tmp_path):
    area = shapely.MultiPolygon([shapely.box(0, 0, 2, 2), shapely.box(78, 78, 80, 80)])
    scenario = write_scenario(
        levels=HALL,
        exits=[{"id": "corners", "area": area.wkt}],
        groups=[{"id": "guest", "positions": [[5, 5]]}],
    )
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(url + "#tick=0&x=40&y=40&distance=150&tilt=0")
        page.locator(".labels span", has_text="corners").first.wait_for()
        assert page.locator(".labels span", has_text="corners").count() == 2


def test_address_has_the_tick_as_soon_as_it_is_shown(page, baseline):
    # Without interval timers, the outcome does not depend on the moment of the jump.
    page.add_init_script("window.setInterval = () => 0")
    with serve_runs(baseline) as url:
        page.goto(url + "#tick=5")
        page.locator("#clock", has_text="(tick 5)").wait_for()
        page.locator("#slider").fill("40")
        page.locator("#clock", has_text="(tick 40)").wait_for()
        assert parse_qs(urlsplit(page.evaluate("location.href")).fragment)["tick"] == ["40"]


def test_study_page_says_that_its_trapped_count_is_of_runs(rooms, tmp_path):
    run_throng("study", rooms, "--seeds", 2, "--variant", "stairs@0", "--output", tmp_path / "study")
    cells = re.findall(r"<td[^>]*>([^<]*)</td>", (tmp_path / "study/study.html").read_text())
    assert "2 trapped" not in cells
    assert "2 runs trapped" in cells


def test_each_trapped_vehicle_of_one_origin_is_visible(page, write_scenario, tmp_path):
    for count in (1, 20):
        scenario = write_scenario(
            levels=HALL,
            exits=[{"id": "east", "area": shapely.box(497, -3, 503, 3).wkt}],
            roads=[{"id": "road", "line": [[-500, 0], [500, 0]]}],
            vehicles=[{"id": "cars", "count": count, "from": [-400, 0], "end": 40}],
        )
        run_throng("reference", scenario, "--close=east@0", "--threads", 1, "--output", tmp_path / str(count))
    with serve_runs(tmp_path / "1", tmp_path / "20") as url:
        page.goto(url + "#tick=99999&x=-400&y=0&distance=100&tilt=0")
        expect(page.locator(".frame")).to_contain_text(["(1 trapped)", "(20 trapped)"])
        single, stack = (find_pixels(panel, TRAPPED_COLOR).sum() for panel in page.locator(".panel").all())
    assert single > 0
    assert stack / single == pytest.approx(20, rel=0.1)


def test_label_of_an_exit_around_the_room_is_on_the_exit(page, write_scenario, tmp_path):
    area = shapely.box(0, 0, 80, 80).difference(shapely.box(1, 2, 78, 78))
    scenario = write_scenario(
        levels=HALL, exits=[{"id": "rim", "area": area.wkt}], groups=[{"id": "guest", "positions": [[5, 5]]}]
    )
    run_throng("reference", scenario, "--threads", 1, "--output", tmp_path / "run")
    with serve_runs(tmp_path / "run") as url:
        page.goto(url + "#tick=0&x=40&y=40&distance=150&tilt=0")
        page.locator(".frame", has_text="tick 0:").wait_for()
        x, y = page.evaluate(LABEL_POSITIONS_SCRIPT)[0][0]
        panel = page.locator(".panel").bounding_box()
        assert max(abs(x - panel["width"] / 2), abs(y - panel["height"] / 2)) > panel["height"] / 4


@pytest.mark.parametrize(
    ("crs", "unit", "corner", "annex_length"),
    [("EPSG:25832", 1, (500_440, 5_500_000), 3000), ("EPSG:4326", 1e-5, (8, 60), 20_000)],
)
def test_runs_with_different_origins_are_aligned(
    page, write_scenario, tmp_path, crs, unit, corner, annex_length
):
    def format_box(*bounds):
        return shapely.affinity.affine_transform(shapely.box(*bounds), [unit, 0, 0, unit, *corner]).wkt

    level = {"id": "ground", "walkable": format_box(0, 0, 100, 40)}
    annex = {"id": "annex", "elevation": 4, "walkable": format_box(annex_length - 20, 0, annex_length, 20)}
    exits = [
        {"id": "west", "level": "ground", "area": format_box(0, 18, 2, 22)},
        {"id": "far", "level": "annex", "area": format_box(annex_length - 2, 0, annex_length, 4)},
    ]
    groups = [{"id": "guests", "level": "ground", "area": format_box(10, 5, 90, 35), "count": 50}]
    for name, count in (("a", 1), ("b", 2)):
        scenario = write_scenario(crs=crs, levels=[level, annex][:count], exits=exits[:count], groups=groups)
        run_throng("reference", scenario, "--ticks", 1, "--threads", 1, "--output", tmp_path / name)
    with serve_runs(tmp_path / "a", tmp_path / "b") as url:
        page.goto(url)
        page.locator("#location").select_option(label="west (exit)")
        expect(page.locator(".frame")).to_contain_text(["50 on this floor and its stairs"] * 2)
        assert abs(page.request.get(url + "runs").json()[1]["origin"]["x"]) >= 1_000_000
        (first,), (second,) = page.evaluate(LABEL_POSITIONS_SCRIPT)
        assert first == pytest.approx(second, abs=1)
        page.locator("#location").select_option(label="far (exit)")
        expect(page.locator("#floor")).to_have_value("4000")
        expect(page.locator(".panel").last.locator(".labels span")).to_have_text(["far"])


def test_run_of_a_distant_scenario_is_centered_on_the_first(page, write_scenario, tmp_path):
    for x in (0, 300):
        scenario = write_scenario(
            levels=[{"id": "hall", "walkable": shapely.box(x, 0, x + 20, 20).wkt}],
            exits=[{"id": "gate", "area": shapely.box(x, 0, x + 1, 2).wkt}],
            groups=[{"id": "guest", "positions": [[x + 5, 5]]}],
        )
        run_throng("reference", scenario, "--ticks", 1, "--threads", 1, "--output", tmp_path / str(x))
    with serve_runs(tmp_path / "0", tmp_path / "300") as url:
        page.goto(url)
        expect(page.locator(".frame")).to_contain_text(["tick 0:"] * 2)
        (first,), (second,) = page.evaluate(LABEL_POSITIONS_SCRIPT)
        assert first == pytest.approx(second, abs=1)
        captions = page.locator(".caption").all_inner_texts()
        assert ["no area in common" in caption for caption in captions] == [False, True]


def test_text_comparison_shows_the_change_of_a_group_that_never_leaves(write_scenario, tmp_path):
    scenario = write_scenario(
        levels=[{"id": "corridor", "walkable": shapely.box(0, 0, 80, 20).wkt}],
        exits=[{"id": "west", "area": shapely.box(0, 0, 1, 20).wkt}],
        doors=[{"id": f"door-{x}", "line": [[x, 0], [x, 20]]} for x in (30, 60)],
        groups=[
            *({"id": f"staff-{y}", "positions": [[3, y]]} for y in range(1, 15)),
            {"id": "visitors", "positions": [[40, 5], [40, 10], [70, 5]]},
        ],
    )
    for x in (60, 30):
        run_throng(
            "reference", scenario, f"--close=door-{x}@0", "--threads", 1, "--output", tmp_path / str(x)
        )
    text = run_throng("compare", tmp_path / "60", tmp_path / "30", "--text")
    assert re.search(r"Group +100% \(s\) +Not evacuated\nvisitors +\S +1 → 3 \(\+2\)\n", text), text
