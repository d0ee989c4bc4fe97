# A route led through the strip between an exit and a closed door

- **Found by** the second model tester (a model), as one of three generated plans that were slower than in 6e5e9a0.
- **Symptom.** A lone walker swayed for 80 s in a closed exit, whose border has a closed door 10 cm in front of it.
- **Cause.** Closed doors restricted only the gates that enter an area. A route could leave the area through a gate that no centre can reach.
- **Fix.** `CutGateGraph` restricts both directions.
- **Test.** `ExitFlow.LoneWalkerAvoidsTheStripBetweenAClosedDoorAndAnExit`.
- **The same elsewhere.** A closed door 10 cm beyond two escalators left a route from one to the other, and the run ended as `stalled`. The gates of connectors are
  restricted too (`ExitFlow.RidersBeforeAClosedDoorJustBeyondTheirEscalatorAreTrapped`).

The other two plans are right. In one, 6e5e9a0 skipped a reachable zone beside a closed door; without that zone both take 66 s. In the other it dropped the
zones of people who were trapped for a while ([R7](R7-zones-skipped-before-start.md)); without those zones both take 154 s.
