"""All cases, in the order of the results page."""

from verification import experiments, rimea_evacuation, rimea_walking, route_choice, standards

CASES = [
    *sorted(
        rimea_walking.CASES + rimea_evacuation.CASES,
        key=lambda case: int(case.get_name().removeprefix("rimea_")),
    ),
    *standards.CASES,
    *experiments.CASES,
    *route_choice.CASES,
]
