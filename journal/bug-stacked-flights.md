# Two flights above each other in one density layer are added (open)

- **Found by:** the outputs tester (a model), by reading.
- **How it showed:** Two queues of 5 persons/m², 2.5 m above each other, are reported as 7.25.
- **Cause:** A density record has one count for all connectors of a layer and cell. Flights between consecutive storeys are not affected.
- **Fix:** None. The stored counts cannot be separated; a fix needs the elevation in each record. Dividing by the sum of the areas would hide a full
  flight beside an empty one.
- **Test:** `test_stacked_flights_of_one_layer_are_not_added`, which is expected to fail.
- **Related:** Where flights of a switchback stairwell share cells and layers, or a cell of 4 m holds both the foot of a stair and a part of it
  above the floor, the clients tester (a model) found the congested person-seconds up to 18% too low. The peaks were right.
