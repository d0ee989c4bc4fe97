# K31: a trapped pedestrian stopped on a moving escalator

- **Found by** the developers, who listed it as a limit.
- **Cause.** A belt moves only pedestrians that walk, and one without a route stops walking.
- **Fix.** `RouteDecision::wait_for_route` steers a trapped rider along the belt, until it is off it or those at the end block it.
- **Cost.** Trapped riders end up at other positions.
- **Test.** `Rerouting.TrappedRidersReachTheEndOfTheirEscalatorAndLeaveWhenTheExitReopens`.
