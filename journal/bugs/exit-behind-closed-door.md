# Vehicles left through a closed door directly before an exit

- **Found by** the model tester (a model).
- **Symptom.** With an exit up to 1.5 m behind a closed gate, all cars counted as evacuated.
- **Cause.** Vehicles arrive 1.75 m before an exit's area, which was before the door's street.
- **First fix.** A door within 2.25 m of such an arrival on its street acted at the arrival. That missed an arrival across a node, and a door with an origin within 2.75 m.
- **Fix.** An arrival in an exit closes with each door that crosses a road within 2.25 m of it (`ArrivalDoor`).
- **Tests.** `RoadDoors.AClosedDoor*BlocksAnExitDirectlyBehindIt`.
