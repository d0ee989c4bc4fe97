# F1: slow walkers oscillated until a distant queue had gone

- **Found by** the evacuation tester and the stragglers tester (models). The latter wrote the first fix.
- **How it showed.** A few dozen slow pedestrians of the metro of 5 million paced empty streets for up to 110 minutes, and decided the time of the last person.
- **Cause.** A walker scaled the delay beyond a passage by its speed. That delay is mostly the walk to another exit, which so was cheaper beyond a passage than in the walker's room.
  The nearest passage always won, which is the one just crossed.
- **Fix.** The factor is at least 1. A slow walker discounts only the wait at its next passage.
- **Failed attempt.** Discounting the tolls of the next 16 passages as well left 164 stragglers in the metro of 20,000, against 97.
- **Cost.** A slow walker avoids a distant queue as a typical one does, although waiting could be faster for it.
- **Test.** `ProgressTest.NobodyCirclesInHalls`, `NobodyCirclesInAField` and `NobodyCirclesInStreets`.

## Shuttling between neighbouring gates

With that fix and those of [F2](F2-pedestrians-circle.md), 57 residents of the metro of 20,000 still walked over 3 km. A trace of their choices showed two more causes.

| Cause | Fix | Residents over 3 km; over 2 km | Stragglers; longest episode |
| --- | --- | --- | --- |
| | None | 57; 452 | 75; 460 s |
| A queue spreads over the cross-sections round its gate. Somebody 3 m from the gate, but across one of them, counted the whole toll and left | Passages within 20 m on the free route count with the wait behind those who are nearer | 0; 2 | 96; 1,220 s |
| A wait in the walker's room counts 10% more, and its toll does not. So the queue of the next room always seemed shorter | Turning back costs that 10% too | 0; 0 | 4; 400 s |
| With the way back penalised, the walker took its neighbour into the same room | That costs the same | 0; 2 | 7; 340 s |

The last fix changes little in this metro, but ends a cycle in a random park. A range of 60 or 150 m instead of 20 m gained nothing beyond the spread of the seeds.

- **Cost.** A choice near a queue follows up to three more passages. Over all of these fixes, `route_choice_sweep.py --first-layout 1000` has a mean time of 126.3 s instead of 125.7,
  and a greatest ratio of 1.133 instead of 1.151.
- **Tests.** `ProgressTest.AWalkerBesideTheFrontOfAQueueInTheNextRoomDoesNotLeaveIt` and `NobodyCirclesInAPark`.
- **Remainder.** In three seeds of that metro, 6 or 7 pedestrians move about the edge of a queue for 3 to 9 minutes. Their choices were not traced.
  While four long queues form in a park, 139 pedestrians of three layouts make over two U-turns in 10 minutes, against 112 before all fixes:
  `RouteKnownIssueTest.NobodyShuttlesBetweenTheLongQueuesOfNeighbouringGates`. Preferring the free passage by 10% of the delay beyond it gave 25, and requiring a review
  to gain 10% of that delay gave 56. Neither is kept: the first discounts the onward delay as the first cause did, and neither has been through `ProgressTest` or the sweep.
- **A possible cost.** A pedestrian who has pushed to the front of a queue stays there, and such a queue is not first in, first out. In the tester's six fields with four seeds,
  the last visitor left after 750 s in 6 of 24 runs, against 4 without the fixes of this section.
