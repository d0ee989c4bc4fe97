# K23: a trapped vehicle sealed its passage (fixed)

- **Found by** the developers; the planner tester (a model) wrote a case.
- **Symptom.** Pedestrians with an open exit stayed behind a trapped vehicle in a passage of 2.2 m, and the run ended as `stalled`.
- **Cause.** Only a vehicle that pedestrians hold up counted towards the last resort against deadlocks, and a trapped one is not held up.
- **Fix.** A trapped vehicle in a narrow section counts too, while pedestrians use the section and none is beside it.
  The model tester (a model) showed that this missed a vehicle in the mouth of the passage. It now counts wherever its body reaches the section.
  The second model tester (a model) showed that only the segment under its centre was searched; now its link and the turns into it are.
- **Regression.** That tester also showed that a crowd inside a queue, whose road then opened, needed one last resort per vehicle: 907 to 1,594 s for 354 to 405 s.
  The last resort now spreads to each vehicle that is entered, and lasts through the section: 353 to 373 s.
- **Test.** `SealedPassages.*`: widths of 1.2 to 3 m with one and four vehicles, and no overlap at 3.2 m.
- **Final fix.** A trapped vehicle now parks and has no body, so the rules above are gone: `SealedPassages.NoPedestrianWalksThroughATrappedVehicle`.
  In that test, the car and the pedestrians are in one strip that is nowhere wide enough for both, so they can only overlap or stay.
- **Attempts.** Ten of 8,000 random strips use the last resort. Without it, five of them never end. With a clearance of 5 mm for 100 mm beside
  vehicles, three never end. All ten end when standing vehicles back up by up to 10 m and then wait for 40 s. That prototype moved all vehicles
  at once and ignored pedestrians and crossing turns behind them. It also gives up room that admitted vehicles have reserved, on which the
  proof that a junction empties rests. A safe form of it is the next thing to try. Nothing was kept.
- **Squares.** Of 500 crowded squares from seed 70,000, seeds 70,301 and 70,424 use the last resort, where `VehicleProperties.CrowdedSquaresEmpty` allows one. All 500 empty.
