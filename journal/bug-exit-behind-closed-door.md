# Vehicles left through a closed door directly before an exit (partly fixed)

- **Found by** the model tester (a model).
- **Symptom.** With an exit up to 1.5 m behind a closed gate, all cars counted as evacuated.
- **Cause.** Vehicles arrive 1.75 m before an exit's area, which was before the door's street.
- **Fix.** A door within 2.25 m of such an arrival on its street acts at the arrival.
- **Open.** The door stays where it is if the arrival is on another street, across a node, or if an origin is within 2.75 m of the door.
- **Tests.** `RoadDoors.AClosedDoorBlocksAnExitDirectlyBehindIt`. Expected to fail: `KnownIssueTest.AClosedDoorAtAJunctionBlocksAnExitDirectlyBehindIt`.
