# Two flights above each other in one density layer were added

- **Found by:** the outputs tester (a model), by reading; the related cases by the clients tester (a model).
- **How it showed:** Two queues of 5 persons/m², 2.5 m above each other, were reported as 7.25. In a switchback stairwell, the congested
  person-seconds were up to 18% too low, and changed with the elevations of unrelated levels.
- **Cause:** A density record had one count for all connectors of a layer and cell. Also, a floor under a stair was measured with the part that the
  stair replaces, which matters where one cell holds both the foot and a part above the floor.
- **Fix:** A record also counts the pedestrians of each connector. The report joins the surfaces of a cell that are within 2 m of each other and
  do not overlap, and measures each group on its own area. In 24 random stairwells, unrelated levels change no figure; before, they changed 11.
- **Cost:** Density records of worlds with connectors are larger. Stored runs keep their figures, because their counts cannot be separated.
- **Tests:** `test_stacked_flights_of_one_layer_are_not_added`, `test_remote_levels_do_not_change_the_congestion_of_a_switchback_stairwell`
  and the suite `DensitySummary`.
- **Rejected:** Dividing by the sum of the areas hides a full flight beside an empty one. Elevation bands do not separate steep flights in large cells.
