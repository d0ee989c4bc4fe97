"""Helpers of the tests that drive a browser."""

import io

import matplotlib.image
import numpy as np
from playwright.sync_api import expect

expect.set_options(timeout=60_000)


def find_pixels(panel, color):
    pixels = matplotlib.image.imread(io.BytesIO(panel.screenshot()))[..., :3]
    return np.abs(pixels * 255 - color).max(axis=2) < 4


def show_tick(page, tick):
    page.locator("#slider").fill(str(tick))
    expect(page.locator("#clock")).to_contain_text(f"(tick {tick})")


def open_view(page, url, tick, x, y, distance, suffix=""):
    """Looks straight down, so that (x, y) is in the middle of each panel."""
    page.goto(f"{url}#tick={tick}&x={x}&y={y}&distance={distance}&tilt=0{suffix}")
    expect(page.locator("#clock")).to_contain_text(f"(tick {tick})")
