# A pedestrian stayed behind a door that is wider than its stairs

- **Found by:** seed 40 of a test of random buildings. It was first recorded as a fault of hazards on connectors, without examination.
- **How it showed:** One pedestrian stood for 750 s on the upper floor, against the side wall of a stair. A turnstile on the stair's top edge extends 1 m beyond that wall.
  With a closed escalator, that happened in 6 of 150 seeds.
- **State:** The queue had pushed the pedestrian through the free part of the turnstile. It was diverted to the stair, and headed for the middle of its top edge, through the wall
  and at a right angle to it, so it did not slide.
- **Cause:** Its route leads round the open end of the turnstile, and turns there by over half a turn. `Funnel::leaves_route` wrapped that angle, and so took the straight way for one
  inside the route's cells, which nobody checks for walls.
- **Fix:** The angle is not wrapped. It has no cost.
- **Wrong guess:** that this is [F3](F3-stairs-never-entered.md). With only that fix, the recorded seed passed by chance, and 9 of 150 others failed.
- **Tests:** `ProgressTest.ADivertedWalkerLeavesTheCornerBehindADoorThatIsWiderThanItsStairs`, `WideDoorTest.NobodyStaysBehindADoorThatIsWiderThanItsStairs`.
