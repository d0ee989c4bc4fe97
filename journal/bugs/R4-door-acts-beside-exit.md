# R4: a door in or beside an exit acted on people who never cross it

- **Found by** the planner and input testers (models).
- **Symptoms.** A side room's door counted, limited and trapped a whole corridor. People in front of a closed door counted as trapped.
- **Cause.** Such a door gets segments on the exit's border. They included sides in another room, and were walls for everybody once closed.
- **Fix.** A door in a wall omits the sides that are far behind its line. While the doors that span a border are closed, the exit in front
  of them (`DoorFront`) is plain floor.
- **The first fix broke two drawings,** which the model tester (a model) found. A door in an exit that protrudes into the room lost the
  exit's sides, and so counted 11 of 60. A walker stood for good before a closed door 10 cm inside an open exit. Such a door now keeps
  the sides, and a border within a radius of a closed door stays a wall. Making that whole exit plain floor was tried first, and trapped those who waited in it.
- **Tests.** `Barriers.ClosedDoorOfAFullShelterTrapsNobodyInTheHall` and the four tests after it, and
  `ExitFlow.DoorInAProtrudingExitCountsLimitsAndClosesIt`. `StepInspector` took every closed border for a wall, which is this bug. It now checks
  that nobody leaves through one, and decides by its own code which of them are walls.
