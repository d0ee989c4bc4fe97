# F4: pedestrians could not cross a narrow street for as long as cars came

- **Found by** the evacuation tester (a model).
- **Symptom.** With one car per 20 s on 600 m without sidewalks, 20 pedestrians crossed only after the last car: at 3,739 s instead of 345 s.
- **Causes.** In the pedestrians' phase, a car yielded at the section for 8 s, then claimed its lane, and entered with the claim's priority before its leader had left.
  A birth in the section closed it after 1 s. So the section never emptied. Besides, a path across the street was part of the section, and had its phases of 1,250 s.
- **Fix.** Only the phase gives a car priority over pedestrians who wait for a section, and a waiting birth closes it only in the vehicles' phase.
  The compiler marks the gaps at which a path leads across (`road.narrow.crossings`). While vehicles occupy the section, pedestrians who head across may use them.
- **Results,** as the time of the last pedestrian:

  | Street, one car per | Pedestrians | Before | With the phases only | With crossings |
  | --- | --- | --- | --- | --- |
  | 600 m, 20 s | 20 cross in their phase | 3,138 s | 344 s | 344 s |
  | 1,200 m, 50 s, born inside | the same | 3,123 s | 405 s | 344 s |
  | 600 m, 20 s | 20 cross in the vehicles' phase, from 1,300 s | 3,138 s | 2,624 s | 1,544 s |
  | 600 m, 2 s | the same | 4,119 s | 2,633 s | 2,610 s |
  | 200 m, 4 s | 500 turn into the street from a path of 4 m, against the traffic | | 1,532 s | 1,679 s |

- **Cost.** A new section of the world file. In their phase, pedestrians who keep waiting hold cars for all of it. A crowd that turns into the street at a crossing
  took up to 10% longer in 16 cases, because a few of it step into the lane and stop a car.
- **Failed attempts,** by the worst increase for such a crowd:
  - Cutting the crossing out of the section's axes: 180%. The crowd fills the lane, and cars in the section cannot pass. Crossers also no longer count as waiting, so dense traffic starves them.
  - Keeping the axes, and only steering the crowd out of the lane: 44%. Those behind push the front row in.
  - Admitting whoever heads across: 60%. One who walks round the corner heads across at first. So nobody enters within 0.6 m of a corner, and crossers move to the middle.
- **Tests.** `Crossings.ANarrowSectionEmptiesForPedestriansInTheirPhase` and `Crossings.PedestriansCrossANarrowSectionBetweenVehiclesInTheVehiclesPhase` fail without the fixes.
  `VehicleProperties.NarrowStreetsWithCrossingsEmpty` passed 400 seeds without the last resort, and `TrafficReach` covers the same scenarios.
  Of 3,600 further seeds of `NarrowStripsAlongLanesEmpty`, six need the last resort, for five before; seed 1026 is the new one.
- **Remains.** With a car every 2 s, pedestrians wait for their phase (`KnownIssueTest.PedestriansCrossANarrowSectionWithSteadyTrafficWithinTwoMinutes`).
