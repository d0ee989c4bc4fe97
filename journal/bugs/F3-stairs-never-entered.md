# F3: a pedestrian never entered stairs with a mesh vertex near their corner

- **Found by** the evacuation tester (a model).
- **How it showed.** A lone pedestrian walked back and forth beside the foot of a flight until `duration`. An unedited import of a station did not empty in 34 of 80 seeds.
- **Cause.** The funnel ignores vertices that no wall touches. When such a vertex is 10 cm from the flight's corner, no portal of the route has that corner, so the walker aimed at the top of the flight
  from beside it. The check of such a shortcut looked 5 m ahead, and a heading that is almost parallel to the flight meets no wall in 5 m.
- **The same kind,** found by `ProgressTest`:
  - A long thin wall with a zone's vertex near its end has the same effect on one level.
  - The funnel unwrapped an angle the wrong way after an open corner of a patch, because the other side's vertices then jump by over half a turn.
  - `leaves_route` wrapped its angle, so it missed a shortcut against a U-turn ([door-beside-stairs](door-beside-stairs.md)).
- **Fix.** An open vertex on the end of a connector is always an obstacle, and keeps the body clear of the nearest wall. Outside a lane, a shortcut must be free for its whole length.
  Both sides of the funnel unwrap their angles from each corner of the route.
- **Rejected.** The longer check alone: the straight way can pass under the flight, where it is free.
- **Cost.** The check traces more cells. Headings change slightly wherever a shortcut is now refused.
- **Tests.** `ProgressTest.NobodyCirclesAtStairs` and `NobodyCirclesAtFences`. Before, 16 of 120 random stations kept pedestrians for good, and 1 of 200 halls with fences.
- **Remainder.** A neighbour can push a pedestrian past the corner of a flight just after a revision of its heading. It then walks up to 10 m along the flight before it turns back.
  In 1 of 2,400 random stations one pedestrian did so more than once.
  `RouteKnownIssueTest.APedestrianWhoIsPushedPastTheFootOfStairsTurnsBackWithinFourMetres` shows one who walks 7.9 m.
