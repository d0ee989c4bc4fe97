# R6: vehicles counted as trapped beside an open exit

- **Found by** the planner tester (a model), in three forms.
- **Symptoms.** A flow whose `exits` were closed, or cut off by a closed road, did not take another exit. On a one-way road, vehicles
  drove through their closed exit and stayed trapped after it reopened.
- **Causes.** Only a `to` in an exit had a fallback, and only while that exit was closed. A vehicle without a route drove to the end of
  its link, past the arrival point. It could also be born into a one-way road that never leads to its destination.
- **Fix.** Every destination in exits has a fallback, which `Traffic::find_destination` uses wherever the vehicle has no route. A vehicle
  without a route stops before a closed exit on a link that is on no cycle. A birth without a route takes only turns from which one can open.
- **Cost.** A flow with `exits` now keeps the streets to all other exits, so its junctions and trajectories can change without any
  closure.
- **The first fix blocked junctions,** as the model tester (a model) found: the queue before a closed exit stood in the junction behind it, and held up
  vehicles whose `to` was further on. A waiting vehicle now makes way for those, and so gives up that exit for good.
- **Tests.** `OpenRoutes.*` in `vehicles_test`; three of them are seeded, and passed 1,500 seeds each.
  `VehicleExits.VehiclesWithoutAnOpenExitAreTrappedUntilOneOpens` asserted the bug, since one exit was open. It now closes both.
