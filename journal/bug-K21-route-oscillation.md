# K21: vehicle routes oscillate before a distant bottleneck (partly fixed)

- **Found by** the developers.
- **Cause.** A vehicle chooses its route 40 s before it adds to a queue, and the table is another 10 to 15 s old.
- **Fix.** `RoadBottlenecks` lists the unbranched streets that end in a loss of capacity. Their queue in the table is a prediction: all vehicles on
  them, less those that leave during the free-flow time. Unlike the [earlier attempts](vehicle-routes.md#oscillation), it also falls when few
  are on the way. The least share of a route in a minute rose from 0 to 24%, and four seeds take 864 to 894 s for 886 to 907 s.
- **Attempts.** Subtracting half of those that leave, or none, diverts vehicles from a free route: up to 1.56 times the time. Predicting on
  streets with an origin cost up to 38%, and before forks 0.6% more in the mean.
- **Cost.** On 160 random sets of parallel routes the time is 2% shorter in the mean; the worst is 6% longer over five seeds. On 160 networks
  of `road_closure_sweep.py` the mean is unchanged.
- **A regression, open.** On 585 forks into routes with several changes of lanes and limits, the mean is 0.2% longer: 19 are over 5% slower, by up to 40%, and 8
  faster. Of 100 sets of parallel routes, 2 are slower and 18 faster, so the prediction stays. Predicting from an approach of 5 s, or always subtracting
  the capacity, did not remove it: `KnownIssueTest.APredictedQueueDoesNotOverloadARouteWithoutAPrediction`.
- **Test.** `VehicleRouteChoice.TwoEqualDistantBottlenecksEachGetAFifthOfTheVehiclesOfEveryMinute`.
- **Open.** With an origin or a side street in use shortly before the bottleneck there is no prediction:
  `KnownIssueTest.RoutesDoNotAlternateBeforeBottlenecksWithAnOrigin`.
