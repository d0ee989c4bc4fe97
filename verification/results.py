"""What a verification case reports, and the plots that cases share."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np
import shapely
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from verification.scenario import Runner, Scenario, Trajectories

MAX_PLOTTED_AGENT_COUNT = 250


@dataclass
class Check:
    quantity: str
    result: str
    criterion: str
    is_passed: bool


@dataclass
class Results:
    checks: list[Check] = field(default_factory=list)
    figure: Figure | None = None

    def check_range(
        self, quantity: str, value: float, low: float, high: float, peer: float | None = None
    ) -> None:
        if high == np.inf:
            criterion = f"at least {low:.3g}"
        else:
            criterion = f"at most {high:.3g}" if low == -np.inf else f"{low:.3g} to {high:.3g}"
        result = f"{value:.3g}" + ("" if peer is None else f" (JuPedSim {peer:.3g})")
        self.checks.append(Check(quantity, result, criterion, bool(low <= value <= high)))

    def check_condition(
        self, quantity: str, values: Iterable[float], criterion: str, is_passed: object
    ) -> None:
        self.checks.append(
            Check(quantity, ", ".join(f"{value:.3g}" for value in values), criterion, bool(is_passed))
        )

    def check_increasing(self, quantity: str, values: Sequence[float]) -> None:
        self.check_condition(
            quantity, values, "increasing", all(low < high < np.inf for low, high in pairwise(values))
        )

    def create_axes(self, count: int = 1, height: float = 3.2) -> list[Axes]:
        self.figure = Figure(figsize=(min(5.5 * count, 11), height), layout="constrained")
        return [self.figure.add_subplot(1, count, index + 1) for index in range(count)]


@dataclass
class Case:
    """The docstring of `run` describes the set-up on the results page."""

    title: str
    run: Callable[[Runner, Results], None]
    is_quick: bool

    def get_name(self) -> str:
        return self.run.__name__.removeprefix("verify_")

    def compute_results(self, runner: Runner) -> Results:
        results = Results()
        self.run(runner, results)
        return results


def plot_walls(axes: Axes, scenario: Scenario) -> None:
    for index in range(len(scenario.items["levels"])):
        for ring in shapely.get_rings(shapely.get_parts(scenario.get_walkable(index))):
            axes.plot(*ring.xy, color="black", linewidth=1)
    for area in scenario.items["exits"]:
        axes.fill(*shapely.from_wkt(area["area"]).exterior.xy, color="tab:green", alpha=0.4, linewidth=0)
    axes.set(aspect="equal", xlabel="x (m)", ylabel="y (m)")


def plot_paths(axes: Axes, scenario: Scenario, run: Trajectories) -> None:
    plot_walls(axes, scenario)
    stride = run.agent.max() // MAX_PLOTTED_AGENT_COUNT + 1
    x = np.where(run.get_last_mask(), np.nan, run.x)
    for group in np.unique(run.group):
        mask = (run.group == group) & (run.agent % stride == 0)
        axes.plot(x[mask], run.y[mask], linewidth=0.3, alpha=0.7)
