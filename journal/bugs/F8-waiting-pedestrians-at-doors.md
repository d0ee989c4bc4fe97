# F8: pedestrians who had not started blocked a limited door, and were counted repeatedly

- **Found by** the connectors tester (a model).
- **Symptom.** Ten people with a `start_delay` within 1 m of a door tripled the time of 300 others if the door had a `flow_limit`, even one that was never reached.
  Any door counted such a person each time that passers-by pushed it over the line: 308 for 300 agents.
- **Cause.** A pedestrian's grants and crossings are stored in `Entity::timer`, which holds its start time until then. Without a grant, a limited line is a wall,
  and without the bit of a crossing, the count has no hysteresis. People who wait in a zone or are trapped did not apply for grants either.
- **Fix.** The start tick needs 27 bits, and the other five now hold one grant or one crossing. Whoever is not under way applies while it is pushed, and is served last.
  Counters of different colors take turns for a pedestrian who has not started, since two grants in one step would lose a token.
- **Result.** The 300 take 145 s with the limit and 135 s without, as the mean of five seeds.
- **Rejected.** Letting them cross freely and charging the counter afterwards: it cannot see somebody whom an exit removes at the crossing, and a debt would have to be stored.
- **Cost.** A mask in the test for the start. Such a pedestrian waits up to 1.5 s for its first grant. It remembers one door, so it cannot be pushed over a second limited line within 0.6 m of the first.
- **Tests.** `WaitingPedestrianTest.*`, `Reach.HoldsWhereACrowdPushesWaitingPedestriansThroughLimitedDoors`, `Shortcuts.ChangeNoStepOfWaitingPedestriansWhoArePushedThroughADoor`.
