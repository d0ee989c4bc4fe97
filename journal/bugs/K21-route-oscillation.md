# K21: vehicle routes oscillate before a distant bottleneck (open)

- **Found by:** the developers.
- **How it showed:** The shares of two equal routes alternate with a period of about 3 minutes, which costs about 7% of the time.
- **Cause:** A vehicle chooses its route 40 s before it adds to a queue, and the table is another 10 to 15 s old.
- **Fix:** None.
- **Test:** `KnownIssueTest.TwoEqualDistantBottlenecksEachGetAFifthOfTheVehiclesOfEveryMinute`.
- **Failed attempt:** Commit 99e6698 predicts the queue of each unbranched street that ends in a loss of capacity: all its vehicles, less those that
  leave during the free-flow time. Unlike the [earlier attempts](../vehicle-routes.md#oscillation), it ends the oscillation, and 18 of 100 sets of
  parallel routes became over 5% faster. But a route without a prediction then looks too good: of 585 forks into routes with changing lanes and
  limits, 19 became over 5% slower, by up to 40%, and 8 faster. That is worse than the bug, so it was undone.
- **Variants:** Subtracting half of those that leave, or none, took up to 1.56 times the time. Predicting on streets with an origin cost up to 38%.
  Predicting from an approach of 5 s, or always subtracting the capacity, did not remove the regression.
- **Left to try:** A prediction on every route, branched ones too, so that none looks too good. It needs the routes of the vehicles under way, which no table holds.
