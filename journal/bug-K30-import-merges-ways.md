# The import merged ways that a fence separates

- **Found by:** the developers, as limits of the import.
- **Symptom:** People crossed a fence between a street and a footway. Steps on one floor are walked at descending speed, and passers-by cut
  through a stadium.
- **Cause:** Fences divided only squares, and were open wherever the assumed width of a way overlapped them. A scenario has neither terrain
  nor one-way doors.
- **Fix:** Fences and cliffs divide ways too. A way keeps 0.5 m on each side of its centre line, and its full width where it crosses. A way
  that a fence separates from a street gets an exit of its own.
- **Cost:** A fence beside a way narrows it.
- **Open:** The model takes the direction of a flight from the elevations of its levels, and a map without heights gives a hillside one
  level. Stadium gates would need one-way doors; escalators in their place would change the speed and flow of the spectators. Both need new
  keys in the scenario format.
- **Test:** `OsmClosuresTest.FenceSeparatesWaysWhoseWidthsOverlap` and `FenceAlongTheCentreLineLeavesTheWayOpen`. Expected to fail:
  `KnownIssueTest.ImportedStepsOnOneFloorAreSlowerUpwards` and `APasserByDoesNotCrossAnImportedStadium`.
