# A stadium's capacity and entrances were misread or dropped

- **Found by:** the clients tester (a model).
- **How it showed:** `capacity=12.000` gave 12 spectators. A stadium that was mapped as grounds and as a building lost the building's `capacity` and entrances. Neither had a note.
- **Cause:** The point was read as a decimal one. Of nested stadiums only the largest was read.
- **Fix:** `capacity` takes the separators of head counts. A seat count has no three decimals, so the value is not ambiguous. Inner stadiums supply the capacity, summed over
  stands, and the entrances that the outer one lacks. These move to its wall, since an inner one may be a single stand. The summary lists all of it.
- **Cost:** If both have entrances, those of the building limit no flow.
- **Test:** `OsmPopulationTest.StadiumCapacityMayHaveAThousandsSeparator`, `StadiumHasTheCapacityAndEntrancesOfTheBuildingInItsGrounds` and
  `CapacityAndEntrancesOfTheGroundsTakePrecedence`.
