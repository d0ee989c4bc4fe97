# A pedestrian oscillates behind a closed door on wide stairs (open)

- **Found by:** the tester of the stairs fixes (a model), with a generator of layouts.
- **How it showed:** A flight is 40 m wide, a closed door covers half its foot, and two zones touch the foot. In 6 of 12 runs, one of 60 pedestrians moves to and fro behind the door until the run's duration.
  Flights of up to 24 m do not show it.
- **Cause:** unknown. Release ea1c0f74 passes this layout, so it came with the fixes of F3 or door-beside-stairs. Of 593 layouts with a closed door, that release keeps a pedestrian in 2 others, and this build in 1.
- Those fixes stay, because their bugs occurred on ordinary stairs.

`tests/known_issues/test_wide_stairs.py` shows the bug, and is expected to fail.
