# Repair copied shared ticks once for every fork

**Found by** the core tester (a model). One drain grew the records of a run with 20 forks from 3.0 to 16.7 MB.

**Cause.** All runs were audited at the same moment, and each fork copied the shared records into its own directory.

**Fix.** A fork first has its nearest listed ancestor repaired, and scans again. The same drain now ends at 3.7 MB.

The forks of a deleted parent still copied them one by one, which grew the records of ten forks 4.1 times. They now copy into the parent's directory,
which stays while any of them is listed, and the fork that shares the most ticks stands for the parent.

If both copies of shared ticks were lost, each fork recomputed them itself, because a recomputation has a new generation that the other histories do not
name. A refill keeps the generation. So the choice between the two now counts one recomputation per fork, and a fork that has ended waits for its
ancestor. With ten forks, 8 MB become 11 MB instead of 54 to 57 MB (`DiskFaultTest.LostSharedTicksAreRefilledOnceForManyForks`).

Open: each fork still stores the ticks itself if the parent is deleted or has retention, or if refills fail or would take longer than all of those
recomputations (`KnownIssueTest.LostSharedTicksAreRecomputedOnceForAllForks`).

**Cost.** Up to two more audits of a run with forks per repair.

**Tests.** `DiskFaultTest.RepairCopiesSharedTicksOnceForAllForks` and `RepairCopiesSharedTicksOnceAfterTheParentIsDeleted`. The test of X9 relied on the extra copies, and now writes them itself.
