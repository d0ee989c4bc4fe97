# D5: beside another run, a run stored both copies in one zone

- **Found by** the durability and history testers (models).
- **How it showed.** With 15 nodes in one zone and 3 in another, a run got 11 and 1 of them. It finished with no under-replicated record, and the loss of the large zone took all of its ticks.
- **Cause.** The planner applied the rule of a tenth to the run's nodes instead of the cluster's. Nothing compared a map with the zones, and without a change of the membership no audit ran.
- **The same mistake elsewhere.** Only a generation's first map waited for a node of the second zone. One run that was excluded from a zone turned the zones off for the allocation of all runs.
- **Fix.** `Membership::get_failure_domains` decides for every writer, and a subset of the nodes uses whatever zones it has. A map is planned and scheduled only if it separates its copies,
  unless the run's nodes lie in one zone. Then, and while the granted ticks of an older map commit, each commit requests an audit. The allocator ignores zones only for the excluded run.
- **Cost.** A run with one node in the second zone sends all replicas of the first to it, and that node's link and disk can limit the rate; this was not measured.
  A new map waits until a node of the second zone is prepared.
- **Rejected.** Refusing the commit of ticks in one zone: a zone that appears, or an exclusion, would roll back or halt a run that docs/cluster.md lets go on.
- **Tests.** `ZoneTest.ARunWithUnderATenthOfItsNodesInTheSecondZoneUsesIt`, `ZoneTest.TicksOfARunThatIsExcludedFromAZoneAreCopiedThere`
  and `NodeAllocatorTest.ARunThatIsExcludedFromAZoneTakesItFromNoOtherRun`.
