# Drains lost the unlisted parent of a listed fork

- **Found by:** an operator tester (a model).
- **How it showed:** A recovery with some nodes down listed only the fork. The parent got status 400, and its only holders were reported as drained.
- **Cause:** The sweeper took every ancestor of a listed run for deleted, because e060ed5 left no tombstones.
- **Fix:** An ancestor is unlisted if a node has its manifest or its announcement, or if the fork's definition is inferred.
- **Test:** `UnlistedRunsTest.AParentIsUnlistedAlthoughItsForkIsListed`.
