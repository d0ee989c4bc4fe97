# Vehicles that started just before a closed door near a dead end passed it

- **Found by:** the tester of [door stops](open-door-slows-vehicles.md) (a model).
- **How it showed:** 40 of 40 cars were evacuated through a door that was closed from tick 0, 29 m from a dead end, on a single track or beside a second door.
- **Cause:** Such a door closes the first 30 m of its street. An origin within the node at the end of those 30 m was connected to the street beyond it.
- **Fix:** With such an origin, the street is cut at the door itself. Of 432 combinations of lanes, doors and origins, 65 had a wrong count before, and none has now.
- **Cost:** With the door open, 11 of them, all with three or four lanes each way, take 11 to 60% longer. Its tester (a model) measured up to 2.45 times
  as long on four lanes, and 3.97 on eight ([open-door-slows-vehicles](open-door-slows-vehicles.md)).
- **Test:** `RoadDoors.AClosedDoorNearADeadEndBlocksAnOriginBeforeIt`.
