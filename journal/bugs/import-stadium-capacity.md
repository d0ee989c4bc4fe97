# An imported stadium held many times its capacity

- **Found by:** the clients tester (a model).
- **Symptom:** 1,441 of 2,000 agents started in a stadium with `capacity=100`.
- **Cause:** The residents' area was the whole ground floor.
- **Fix:** It omits stadiums with a `capacity`. Those who then do not fit on the ways take free seats, and a count that fits nowhere is refused.
- **Cost:** Nothing.
- **Test:** `OsmPopulationTest.OnlySpectatorsStartInAStadiumWithACapacity`.
