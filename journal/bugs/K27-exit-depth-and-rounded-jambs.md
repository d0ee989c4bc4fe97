# K27: rounded jambs got no limit, and an exit's depth matters (fixed for doorways)

An exit through a doorway now keeps that doorway's capacity [at any depth](../admission.md): `Admission.ExitDrawnThroughADoorway*`. The ramp below remains only
for an exit on a wall without a doorway, and is purely geometric, since no token lapses.

- **Found by** the developers ([exit-openings.md](../exit-openings.md)).
- **Symptom.** With jambs rounded by 3 to 25 cm, 150 people left by an exit at the front of a 1 m doorway in 40 to 56 s, for 80 s.
- **Cause.** A doorway needed one corner of over 45 degrees.
- **Fix.** `is_jamb` adds up the corners within 0.5 m. The times are now 78 to 81 s. At first that also made small round pillars
  jambs, and 43 of 1,500 lengthened the time by over 30%; without them it is 7, against 6 for square ones.
- **Test.** The last case of `ExitOpenings.*`.
- **Open.** An exit 0.5 m deep has a doorway's flow, and one 1 m deep is an area with several times that. Any rule between the two is steep, and a longer
  ramp would limit every box of 1 m against a wall. `KnownIssueTest.FiveCentimetresOfAnExitsDepthChangeTheTimeByUnderEightPercent`.
- **Improved.** The time per person fell linearly up to 0.9 m, so the last steps were the steepest: 20% per 5 cm at a width of 1 m, and 24% at 0.7 m. It now falls about
  geometrically up to 1 m, by at most 15% and 18% (`ExitOpening.FiveCentimetresOfDepthRaiseTheLimitByUnderAQuarter`). No rule that keeps 83 s at 0.5 m and 23 s at 1 m
  can stay under 12%. A purely geometric limit left a last step of 24 to 35%, because more permits lapse at a deeper exit.
- **Attempt.** The factor (1 + excess depth / 6 m)⁴, up to a depth of 2.9 m, passes that test, but moves the step to the gap between exit and wall. 150 people then
  leave by a box of 1 m in 66 s if it is 0.1 m from the wall, and in 28 s at 0.2 m; both take 28 s now. It was not kept: free-standing exits would need limits too.
- **Left to try.** Nothing: the two ends are documented capacities, and they leave at least 12% per step.
