# R9: a street of short roads ran at its lowest speed limit

**Fixed** by the [network of continuous lanes](../road-network.md). No joint is a junction any more, and `join_short_streets` is gone. A grid that is one junction is still slower than one with longer streets.

- **Found by** the planner tester (a model).
- **Symptom.** On 600 m of street in roads of 10 m, one car took 240 s for 78 s, and 100 cars 446 s for 211 s.
- **Cause.** No road was long enough for a link, so the chain was one junction. A turn has one speed limit, and each vehicle on it
  reserves room on the next link.
- **Fix.** `join_short_streets` joins such roads into streets of about 35 m, those of equal speed first. A turn into a joined street
  enters all of its roads. Streets of 26 m were tried first, and left a queue 16% slower than on long roads.
- **Cost.** A speed limit or a closure can act up to about 35 m beyond its road, and the joined vertices offer no U-turn.
- **The first fix had two faults,** which the model tester (a model) found. Two joined roads of 10 m made a link for one car, and 100 cars took 279 s
  for 182 s. Joining the last piece of a long road trapped the vehicles on it when it closed. Only whole roads are joined now, and only to the full length.
- **Links for one or two vehicles.** An admitted vehicle reserves a slot from its approach to the end of its turn, so such a link throttles a merge or a
  long turn. 100 cars took 301 s for 189 s with one road of 20 m behind a merge, and 1,285 s on a two-way street of such roads. Now 200 s and 190 s:
  `list_limiting_links` makes such a link a part of the junction, and roads of up to 34 m with equal limits are joined. Absorbing a link for any
  estimated gain made one of 387 networks 1.76 times as slow, so the link after it must pass the full flow.
- **A regression of the first fix,** which the second model tester (a model) found: 187 s for 107 s. Joining made a short link in what had been
  a turn to an exit, which needs no slot, and left the remaining roads in a junction of 170 m before it. Those now join the neighbouring street: 89 s.
- **Speed limits.** Each segment of a turn has its own.
- **Result.** Of 246 random networks in short roads, 65 took over 15% longer than in whole roads, and 24 do now. Of 387 with closures, 71 became over 10% faster
  and 6 over 10% slower, by 26% at most.
- **Short roads beside long ones, and in dead ends.** A short first road put its origin into a junction, whose births use one lane at a time: 1.95 times the time.
  A short road behind a merge lengthened the junction. `lengthen_streets` now moves the joint into the neighbour, and a dead end with one endpoint is joined too.
  A turn no longer enters a road that its vehicle is already on, so any part of a road can be joined.
- **Result.** Networks whose time differs by over 15% from that in whole roads: 40 → 23 of 261 grids, 43 → 21 of 172 with several lanes, and 14 → 7 of 300 forks.
  Of 150 wider grids, 50 → 8 are over 15% slower, and the mean excess fell from 14% to under 1%. Thirteen of the first 733 became over 10% slower than before and over 15% slower than whole.
- **Cost.** A closure can act up to about 120 m beyond a short road, and a junction can be up to 100 m longer.
- **Tests.** `ShortRoads.*`.
- **Open.** Those 59, up to 2.3 times the time: `KnownIssueTest.AShortRoadAroundAnOriginKeepsItsCapacity`. A joined street closes as a whole, so joining the road of an
  origin in a through street would trap vehicles whose way is open. **Left to try:** closures that act within a link, so that a joint needs no junction. That changes
  the compiler, the routes and the driving rules at once.
