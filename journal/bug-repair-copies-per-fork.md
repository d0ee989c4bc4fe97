# Repair copied shared ticks once for every fork

**Found by** the core tester (a model). One drain grew the records of a run with 20 forks from 3.0 to 16.7 MB.

**Cause.** All runs were audited at the same moment, and each fork copied the shared records into its own directory.

**Fix.** A fork first has its nearest listed ancestor repaired, and scans again. The same drain now ends at 3.7 MB.

The forks of a deleted parent still copied them one by one, which grew the records of ten forks 4.1 times. They now copy into the parent's directory,
which stays while any of them is listed, and the fork that shares the most ticks stands for the parent.

Open: if both copies of shared ticks are lost, each fork recomputes and stores them itself, because a recomputation has a new generation that the other
histories do not name (`KnownIssueTest.LostSharedTicksAreRecomputedOnceForAllForks`). No fix was tried.

**Cost.** Up to two more audits of a run with forks per repair.

**Tests.** `DiskFaultTest.RepairCopiesSharedTicksOnceForAllForks` and `RepairCopiesSharedTicksOnceAfterTheParentIsDeleted`. The test of X9 relied on the extra copies, and now writes them itself.
