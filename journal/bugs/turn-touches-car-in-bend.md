# A turning car touches one in the bend of a lane (partly fixed)

- **Found by** the developers, with `TangledRoadsWithClosuresEmpty`.
- **Symptom.** In 3 of 400 random tangles of roads, two cars overlapped, and the compiler gave no warning. Which seeds showed it depended on the timing.
- **Cause.** The compiler tested the sweep of each turn against strips along the lanes. A body is aligned with the chord between its axles, so in a bend its ends protrude from those strips.
- **Fix.** The bodies in each bend of over 11 degrees are tested too, and a bend that a turn touches becomes a part of the junction (`find_swept_bend_mm`).
- **Cost.** Compiling the roads of Porto Alegre, with this fix and those of F6 and F7, takes 7.4 s of CPU time instead of 6.4 s.
- **Test.** `VehicleProperties.ATurningVehicleTouchesNoneInTheBendOfALane`.
- **Open.** `list_lane_overlaps` keeps the lanes of different roads 2.4 m apart, which a sharp bend can exceed too. That showed in 1 of 1,600 tangles:
  `KnownIssueTest.AVehicleInASharpBendTouchesNoneOnAnotherRoad` is expected to fail.
