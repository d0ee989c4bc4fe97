# A hot spot was named after stairs 5 m above it

- **Found by** the developers, when a change of the model moved a test's densest cell by 2 m.
- **Symptom.** A comparison placed the queue at a door on the ground floor "near stairs".
- **Cause.** The distance to a landmark ignored elevation, so a connector's upper end counted on its lower level.
- **Fix.** The distance includes the height of the nearest point.
- **Test.** `test_hot_spot_is_not_named_after_stairs_above_it`.
