# The audit of a run with retention blocked submissions, loads and reads

- **Found by:** the limits tester (a model).
- **How it showed:** After a node joined beside a finished run of 600,000 ticks and 64 regions, a job of ten ticks took 49 s.
- **Cause:** The audit handled each retained tick of each region by itself, and searched the region's copies again for each part of a span. It shared one thread with
  the loads of histories and world files.
- **Fix:** The leader sends its retention with the request, and a node joins two spans if only thinned ticks lie between them. The audit sweeps each region's copies once, and
  examines single retained ticks only where a copy is missing or may be surplus. It has an executor of its own. Requests for copies and removals are compressed as inventories are.
  An audit of 190,000 ticks and 1,024 regions takes about 0.1 s, and the leader's peak memory fell from 1 GB to 170 MB.
- **Rejected:** Spans with a stride in the catalog. Every user of the catalog would have to intersect progressions. With joined spans it keeps its form, and only must not be asked
  whether a thinned tick exists.
- **Remains:** A node's index still has an entry for each retained tick of each region, and is rebuilt for the first full listing after thinning has removed a segment.
- **Test:** `RecordAuditTest`, `LongRunTest.AnAuditListsNoSpanPerRetainedTick`, `.ASlowAuditDelaysNoOtherRun`.
