# A pedestrian stays behind a door that is wider than its stairs (open)

- **Found by:** seed 40 of `hazards_test`. It was first recorded as a fault of hazards on connectors, without examination.
- **How it showed:** One pedestrian stood for 750 s on the upper floor, against the side wall of a stair. A turnstile on the stair's top edge extends 1 m beyond that wall.
  No reached cell was within 7 m. With a closed escalator instead of the hazard, the same happens in 1 of 30 seeds.
- **State:** The queue had pushed the pedestrian through the free part of the turnstile. It is diverted to a passage, and heads for the middle of the stair's top edge, through the wall
  and at a right angle to it, so it does not slide. Its stall count stays zero. A pedestrian who starts at that point leaves.
- **Probable cause:** `steer_to_arrival` aims at the centre of a gate from behind it, and here the funnel does not hold the wall's corner.
- **Fix:** None was tried, because it would change the steering of every scenario. Draw a door no wider than its stairs.
- **Test:** `KnownIssueTest.NobodyStaysBehindADoorThatIsWiderThanItsStairs`.
