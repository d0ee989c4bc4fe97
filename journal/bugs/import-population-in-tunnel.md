# A population area above a tunnel started in it

- **Found by:** the clients tester (a model).
- **Symptom:** The people started on level -1 without a note, although a street was 5 m away.
- **Cause:** Every floor was tried before the area was grown.
- **Fix:** The ground is tried at all margins first, and the summary names any other floor.
- **Cost:** Nothing.
- **Test:** `OsmPopulationTest.AreaAboveATunnelStartsOnTheGroundIfThatIsNear`.
