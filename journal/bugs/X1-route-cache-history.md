# X1: rerouting depended on the history of the route cache

- **Found by** the determinism tester (a model).
- **Symptom.** With a door that cuts people off from their exit, and exits that close and reopen, cluster runs, resumes and forks
  differed from the reference without any fault. After a rollback, the recomputation failed.
- **Cause.** `RouteDecision::is_route_changed` returned early if two closure states shared one `PatchRoutes` object. That is not
  equivalent to its full test for a pedestrian behind a closed door, and whether two states share an object depends on the order in
  which the process built them.
- **Fix.** The early return is gone. The other caches of `src/routing` and `src/model/vehicle` were read for the same mistake: each
  value is a function of its key, and no other result depends on an address.
- **Cost.** In the step of an event, each pedestrian evaluates its route in both closure states. Not measured.
- **Test.** `CacheHistory.*` in `model_test` repeats every step of random scenarios with a new model, workspace and table. Without the
  fix, the first hall differs at tick 36.
