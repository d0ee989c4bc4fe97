# Repair copied shared ticks once for every fork

**Found by** the core tester (a model). One drain grew the records of a run with 20 forks from 3.0 to 16.7 MB.

**Cause.** All runs were audited at the same moment, and each fork copied the shared records into its own directory.

**Fix.** A fork first has its nearest listed ancestor repaired, and scans again. The same drain now ends at 3.7 MB.

Open: forks whose ancestors are all deleted still copy the shared ticks one by one. That costs only space.

**Cost.** Up to two more audits of a run with forks per repair.

**Tests.** `DiskFaultTest.RepairCopiesSharedTicksOnceForAllForks`; open: `KnownIssueTest.RepairCopiesSharedTicksOnceAfterTheParentIsDeleted`. The test of X9 relied on the extra copies, and now writes them itself.
