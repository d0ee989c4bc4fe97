# R9: a street of short roads ran at its lowest speed limit

- **Found by** the planner tester (a model).
- **Symptom.** On 600 m of street in roads of 10 m, one car took 240 s for 78 s, and 100 cars 446 s for 211 s.
- **Cause.** No road was long enough for a link, so the chain was one junction. A turn has one speed limit, and each vehicle on it
  reserves room on the next link.
- **Fix.** `join_short_streets` joins such roads into streets of about 35 m, those of equal speed first. A turn into a joined street
  enters all of its roads. Streets of 26 m were tried first, and left a queue 16% slower than on long roads.
- **Cost.** A speed limit or a closure can act up to about 35 m beyond its road, and the joined vertices offer no U-turn.
- **The first fix had two faults,** which the model tester (a model) found. Two joined roads of 10 m made a link for one car, and 100 cars took 279 s
  for 182 s. Joining the last piece of a long road trapped the vehicles on it when it closed. Only whole roads are joined now, and only to the full length.
  One road of 20 m still makes such a link: `KnownIssueTest.OneRoadOfTwentyMetresBehindAMergeKeepsItsCapacity`. Joining it to a long
  neighbour would let vehicles drive through it after it has closed.
- **Tests.** `ShortRoads.*`.
- **Remains.** A chain whose nodes have side streets in use, or whose lanes differ, is still one junction:
  `KnownIssueTest.AStreetWhoseLanesChangeEveryTenMetresKeepsItsSpeedLimits`. That needs a speed limit for each segment of a turn.
