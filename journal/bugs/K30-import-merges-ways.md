# K30: the import ignored fences, the incline of steps and the direction of stadium gates (partly fixed)

- **Found by:** the developers, as limits of the import.
- **How it showed:** People crossed a fence between a street and a footway, climbed steps on one floor at descending speed, and cut through a stadium.
- **Cause:** Fences divided only squares. The model took the direction of a flight from the elevations of its levels, and a map without heights gives
  a hillside one level. A door had no direction.
- **Fix:** Fences and cliffs divide ways too; a way keeps 0.5 m on each side of its centre line, and its full width where it crosses. The import
  writes `incline` on steps, from that tag or from the `ele` tags of both ends, and `oneway` on gates. Crossing such a door against its direction costs a route 5 km. It is no wall, so it traps nobody,
  and a zone in a stadium stays reachable.
- **Test:** `OsmClosuresTest.FenceSeparatesWaysWhoseWidthsOverlap`, `OsmImportTest.ImportedStepsOnOneFloorAreSlowerUpwards`,
  `StepsBetweenNodesWithElevationsAreSlowerUpwards` and `APasserByDoesNotCrossAnImportedStadium`, and `OnewayDoor.*`.
- **Cost:** Two scenario keys, which earlier releases refuse. A fence beside a way narrows it.
- **Limit:** Steps whose map gives no direction keep the descending speed, and the summary lists them. Without terrain data, which most maps lack, no right value
  exists.
- **Open:** The import does not use `ele` tags on the ways that adjoin the steps. `OsmKnownIssueTest.UntaggedStepsOnAHillsideAreClimbedAtAscendingSpeed` is
  expected to fail.
