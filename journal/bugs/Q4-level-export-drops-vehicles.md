# Q4: `export --level` lost vehicles if two levels had one elevation

- **Found by:** the clients tester (a model).
- **How it showed:** None of 20 cars on a road beside the pavement was in the export of either level.
- **Cause:** Among levels of one elevation, an agent was selected only by their walkable areas, which a road may leave.
- **Fix:** A vehicle in none of those areas belongs to the level of the nearest road.
- **Test:** `test_vehicles_outside_all_walkable_areas_belong_to_the_level_of_their_road`.
