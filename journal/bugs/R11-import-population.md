# The import dropped or misplaced population

- **Found by:** the input tester (a model).
- **Symptom:** A district 130 km wide lost all its people. `"level": "level-1"` started them on the ground, without a note.
- **Cause:** One vertex beyond the scenario's extent emptied the area. A `level` that is no number was skipped.
- **Fix:** Rings are clipped in degrees about 100 km from the centre, and the clipped share is measured on the sphere. Long edges are subdivided before
  projection. `level` may be a level's ID, follows a floor that the import moves, and is otherwise named in the summary.
- **Cost:** Nothing.
- **Test:** `OsmPopulationTest.AreaOfAnySizeKeepsItsShare` and `LevelIsANumberOrTheIdOfALevel`.
