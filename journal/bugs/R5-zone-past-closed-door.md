# R5: a zone that reached past a closed door or a wall stalled people

- **Found by** the planner tester (a model); the two cases with walls by `RandomBuildings.*`, in 3 of 6,000 seeds.
- **Symptoms.** People pushed at a closed door, or at a wall, towards a strip of their zone that no centre can enter. One between a wall and a
  zone counted as trapped.
- **Causes.** The clearance of a border was measured against walls only. A part exactly one radius from a wall counted as usable. A border that
  is too near a wall to enter had no route even for somebody who stood on it.
- **Fix.** `CutGateGraph` narrows borders by closed doors too, the usable part needs a margin, and a route from such a strip starts in the area.
- **The first fix missed rotated and oblique doors,** as the model tester (a model) found: rounding put a door behind a border, and steering aimed at the covered
  part of one that was partly free. Steering now uses only the free part.
- **Regression.** Six people needed up to ten minutes to hit a free corner of a few centimetres, as the second model tester (a model) found. The part is now extended to
  12 cm: at most 54 s (`Barriers.GroupVisitsACornerOfAZonePastAClosedDoorWithoutLongDelay`), and 4,000 seeds of `Barriers.AreaThatAnObliqueClosedDoorCutsStallsNobody` pass.
  Accepting 6 cm less clearance failed about 90 of them, and closing such corners skipped zones that can be reached.
- **Tests.** `Barriers.AreaThatReachesPastAClosedDoorStallsNobody`, `Barriers.ZoneOneRadiusFromAWallHoldsNobody` and
  `RandomBuildings.OnlyPedestriansWithoutAnOpenRouteRemain`, of which 9,000 seeds passed.
