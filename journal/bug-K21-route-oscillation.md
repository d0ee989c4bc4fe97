# K21: vehicle routes oscillate before a distant bottleneck (open)

- **Found by** the developers.
- **Cause.** A vehicle chooses its route 40 s before it adds to a queue, and the table is another 10 to 15 s old.
- **Attempts.** [vehicle-routes.md](vehicle-routes.md#oscillation) lists those that failed. None was added in this round.
- **Test.** `KnownIssueTest.TwoEqualDistantBottlenecksEachGetAFifthOfTheVehiclesOfEveryMinute`.
