# Segments that were unreadable for a moment stayed hidden

**Found by** the core tester (a model). After a passing read error on both holders, every tick got status 503, and the run was recomputed from tick 0.

**Cause.** The store was indexed again during the error. The index skipped the segments, and nothing looked at them later.

**Fix.** The node's check of its files retries such a segment from its last indexed frame, and indexes the store again once the rest is readable.
The first version did so for any further frame; the cluster tester (a model) found that a lasting bad sector then repeated it each second.

**Cost.** One failing read per unreadable segment and second.

**Tests.** `DiskFaultTest.SegmentsThatCouldNotBeOpenedAreIndexedLater`, `ALastingBadSectorDoesNotOutdateTheIndex`.
