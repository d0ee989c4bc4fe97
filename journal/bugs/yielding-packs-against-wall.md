# Pedestrians who make way for a car are packed against a wall (open)

- **Found in:** a run of 5 million agents on 64 machines.
- **How it showed:** Where a car crept through a crowd of about 2.5 persons/m² beside a wall, the strip of 1.5 m between its lane and the wall had over 10 persons/m².
  The report named that as the worst congestion.
- **To reproduce:** 416 people in a square of 20 x 9.25 m queue for a limited exit. A lane runs 1.5 m from the wall opposite the exit, and one car drives into the crowd.
- **Cause:** The retreat. Once the car has been held up for 92 s, everybody within 10 m who heads for its lane walks backwards, for 25 s of every 50 s.
  `BlockStepper::propose_retreat_steps` replaces their step with one that has no repulsion, and `Crossings::find_retreat_origin` does not ask how much room is behind them.
  Between a lane and a wall they never leave that range, so they back up until their bodies touch, which with a radius of 0.15 m allows 12.8 persons/m².
- **Evidence:** The report's peak density in four sizes of the square, with three seeds each:

  | Case | Persons/m² |
  | --- | --- |
  | No car | 4.75 to 5.25 |
  | One car | 11.2 to 12.4, always in the first half of a period of 50 s, after 114 s or later |
  | One car, in a build without the retreat | 6.25 to 7.2 |

  The large run was not examined, so it is an inference that the retreat acted there too.
- **Wrong guess:** That stepping aside from the claim causes it. A standing crowd, which steps aside but does not retreat, reached at most 5.0.
- **Fix:** None was tried. A retreating pedestrian could stop at a spacing instead of at contact. That changes the model, and may bring back the deadlocks that the retreat resolves.
- **Test:** `KnownIssueTest.PedestriansWhoRetreatFromAVehicleAreNotPackedAgainstAWall` measures 11 persons/m², and is expected to fail.
