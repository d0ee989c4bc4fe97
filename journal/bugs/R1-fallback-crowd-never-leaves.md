# R1: a crowd that a door cut off from its exit never left by another

- **Found by** the planner tester (a model).
- **Symptom.** People walked in and out of an open exit until the run stalled, in 26 of 120 plain halls.
- **Cause.** A revision tries the pedestrian's own exits first. It kept a passage chosen for the fallback exits if any part of the
  patch had a route to the own exits, also the part beyond the door. Steering to that passage succeeded, so the pedestrian no longer
  counted as fallen back, and the exit that it reached did not remove it.
- **Fix.** `RouteDecision::update_passage` keeps a passage only for the kind of destination that it was chosen for. Otherwise it
  searches from the pedestrian's own position.
- **Cost.** Trajectories change where people fall back to other exits.
- **Tests.** `Rerouting.ACrowdThatADoorCutsOffLeavesByTheExitsThatItIsDivertedTo`, and `Rerouting.OnlyPedestriansWithoutAnOpenRouteRemain`,
  which checks random halls against a search of its own. 3 of its 30 seeds fail without the fix.
