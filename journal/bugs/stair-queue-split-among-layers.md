# A queue on a stair was divided among density layers

- **Found by:** the clients tester (a model).
- **How it showed:** A stair with 4,638 congested person-seconds had 3,116 in the report, and none once nine remote terraces were added.
- **Cause:** People count in the layer of the nearest level elevation, so one cell of a stair can span several layers. Each layer's share was divided
  by the stair's whole footprint.
- **Fix:** Reports measure a connector's part of a cell in one layer. Where the parts that share layers lie above each other, as in a stairwell,
  merging would add up all storeys, so each layer gets the footprint of its own elevations instead. The stored records are unchanged.
- **Test:** `test_a_queue_on_a_stair_is_not_divided_among_layers` and `test_the_flights_of_different_storeys_are_not_added`.
