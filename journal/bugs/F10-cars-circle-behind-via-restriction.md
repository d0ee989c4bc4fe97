# F10: cars circle for ever behind `via` restrictions (partly fixed)

- **Found by** the evacuation tester (a model), in 1 of about 600 random networks.
- **Symptom.** Three restrictions leave a route with two U-turns on a road of 36 m. Three cars left by it. Of ten cars none did, and the run reached its `duration`.
- **Cause,** from the trajectories. Both directions of the road filled and formed a blocked cycle. The head before the second U-turn escaped by its only other turn, which led back into the
  restriction. A car from outside, which had right of way over the U-turn, took the freed room, so every car escaped in its turn.
- **Fix.** A vehicle that enters a `via` road leaves room for one that is about to make a U-turn into it, so the cycle does not fill. No escape turn is taken whose fastest route leads back to
  the vehicle's street (`does_route_return`); it parks instead. The ten cars leave in 124 s.
- **Failed attempts.** Leaving room for U-turns on all two-way roads favoured cars that turn round in a queue: 13 of 600 circled in a grid, where the test allows 6. Leaving one spare place does nothing on a lane for
  one car, where 80 cars took 5,540 s by parking; they take 612 s now.
- **Cost.** A blocked cycle whose only escapes lead back is freed after 60 s instead of 15 s.
- **Tests.** `UTurnCycle.*`.
- **Open.** The tester also saw cars on Monaco drive the same kilometre several times. These fixes do not change that: of 6,000 cars, 59 passed one place three or four times in one direction before,
  and 62 do now. All of them leave. The probable cause is that successive congestion tables favour different queues. `KnownIssueTest.NoVehicleInACongestedGridDrivesAStreetTwice` is expected to fail.
