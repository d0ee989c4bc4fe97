# F3: a pedestrian never entered stairs with a mesh vertex near their corner

- **Found by** the evacuation tester (a model).
- **How it showed.** A lone pedestrian walked back and forth beside the foot of a flight until `duration`. An unedited import of a station did not empty in 34 of 80 seeds.
- **Cause.** The funnel ignores vertices that no wall touches. When such a vertex is 10 cm from the flight's corner, no portal of the route has that corner, so the walker aimed at the top of the flight
  from beside it. The check of such a shortcut looked 5 m ahead, and a heading that is almost parallel to the flight meets no wall in 5 m.
- **The same kind,** found by `ProgressTest`:
  - A long thin wall with a zone's vertex near its end has the same effect on one level.
  - The funnel unwrapped an angle the wrong way after an open corner of a patch, because the other side's vertices then jump by over half a turn.
  - `leaves_route` wrapped its angle, so it missed a shortcut against a U-turn ([door-beside-stairs](door-beside-stairs.md)).
- **Fix.** A route through a part of a connector's end has the corners of that end as obstacles. Outside a lane, a shortcut must be free for its whole length.
  Both sides of the funnel unwrap their angles from each corner of the route.
- **Rejected.** The longer check alone: the straight way can pass under the flight, where it is free.
- **Cost.** The check traces more cells. Headings change slightly wherever a shortcut is now refused.
- **Tests.** `ProgressTest.NobodyCirclesAtStairs` and `NobodyCirclesAtFences`. Before, 16 of 120 random stations kept pedestrians for good, and 1 of 200 halls with fences.
- **Remainder.** A neighbour can push a pedestrian past the corner of a flight just after a revision of its heading. It then walks up to 10 m along the flight before it turns back.
  In 1 of 2,400 random stations one pedestrian did so more than once.
  `RouteKnownIssueTest.APedestrianWhoIsPushedPastTheFootOfStairsTurnsBackWithinFourMetres` shows one who walks 7.9 m.

## Regression: a lone pedestrian oscillated at the corner of a flight

- **Found by** the tester of the model's fixes (a model).
- **How it showed.** With a stairwell 1 to 10 cm narrower than the flight and a zone at its foot, 7 of 24 lone pedestrians needed over 75 s instead of at most 53 s, and one never left.
- **Cause.** The first fix made each open vertex on a connector's end an obstacle, in place of the wall near it. A route can pass between that vertex and the corner, through a gate of 3 cm.
  The vertex was then an obstacle on the side opposite to its wall, and the walker went round the two in turn.
- **Fix.** Open vertices are no obstacles again. At a gate on a connector's end, the funnel gets the two real corners of that end (`PatchLayout::Node::outer_ends`).
- **Cost.** 4 bytes per node of a patch layout. Headings change where a connector's end has several gates.
- **Test.** `ProgressTest.ALoneWalkerDoesNotOscillateAtTheCornerOfAFlight`; 20 of its 24 cases failed.
- **Measured.** In 800 layouts with a zone, a door or an exit at the foot, the slowest lone walker needs the time of 23 m on the level, instead of 106 m. The remainder above shows in 3 of 2,400 stations, and did in 2.
