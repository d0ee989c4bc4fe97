# A pedestrian oscillated behind a closed door on wide stairs

- **Found by:** the tester of the stairs fixes (a model), with a generator of layouts. A variant of that generator, with closed doors in every layout, showed the other causes.
- **How it showed:** A flight is 40 m wide, a closed door covers half its foot, and two zones touch the foot. In 6 of 12 runs, one of 60 pedestrians moved to and fro behind the door until the run's duration.

| Cause | Fix | Test |
| --- | --- | --- |
| The route bent round the door's end at a port. The funnel has no vertex there, and aimed at a later node, behind the door. The check for closed doors covered only the straight distance, and only the walker's surface | The funnel stops before a node that a closed door occludes | `ClosedDoorAtStairs.NobodyOscillatesBehindADoorOverHalfTheFoot`, `ALandingDoesNotSteerTowardsTheClosedPartOfTheFoot` |
| Gaps beside a closed door were sealed only against the walls of its level. The side between two adjacent flights is none, so routes passed gaps of 10 cm | The ends of such sides count as walls | `NoRoutePassesBetweenADoorAndTheSideOfAdjacentFlights` |
| A walker aimed at a port 10 cm before a closed door, which its centre cannot reach | It aims at the next node if the way there is straight | `AWalkerPassesTheBorderOfAZoneThatTheDoorKeepsItFrom` |
| A level is cheaper than stairs, so a route left them to follow their foot, and entered them again. On the level the funnel, which ignores costs, steered straight back | A walker on stairs skips such an excursion | `WideStairs.AWalkerDoesNotTurnBackToWalkAlongTheFoot` |

- **Result:** Of 2,779 generated layouts with closed doors, 14 kept somebody until the duration, and now none does. The others take 0.7% less time on average.
- **Cost:** A revision on stairs looks up one more node. While any door is closed, each node that the funnel passes costs two queries of the closed segments.
- **Wrong guess:** that the fixes of F3 or door-beside-stairs caused it. They moved the line that the check covers; release ea1c0f74 has the first cause too.
- **Failed attempt:** Moving the ports within 20 cm of a closed door in front of their gate changed nothing measurable.
- **Regression:** The funnel first stopped also at a port that the body cannot reach, where a walker then lost minutes. It passes such ports again: `ClosedDoorAtStairs.AWalkerLeavesTheFootOfStairsBehindTwoClosedDoors`.
