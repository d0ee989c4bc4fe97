"""The planted bugs take minutes to build and run, so CI checks only that each still applies to the source."""

import pytest

from tests.simulation.plant_bugs import BUGS, REPOSITORY, plant_bug


@pytest.mark.parametrize("bug", BUGS)
def test_bug_applies_to_the_source(bug):
    file_name, replacements = BUGS[bug]
    source = (REPOSITORY / "src" / file_name).read_text()
    assert plant_bug(source, replacements) != source
