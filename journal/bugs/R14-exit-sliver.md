# R14: an exit's sliver behind a wall defeated the route check

- **Found by** the input tester (a model).
- **Symptom.** Agents started in a sealed room that an exit overlapped by 5 cm, and the run ended as `trapped`.
- **Cause.** `Reachability` counted every cell of an exit, while routes ignore the parts that no centre can enter.
- **Fix.** The check uses the gaps of the router.
- **Cost.** Such a scenario now gets the warning or the error of any group without a route.
- **Test.** `ExitSliver.GivesASealedRoomNoRoute`.
