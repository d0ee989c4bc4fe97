# A last copy that no peer could reach was never replaced

- **Found by:** the core tester (a model).
- **How it showed:** 11,000 records stayed on one host beside four healthy ones. They were reported as under-replicated.
- **Cause:** The audit counts the copy as present, because the leader reaches its node, and its transfers fail for as long as the links do.
- **Fix:** Records count as lost once all transfers from their only holder have failed for 30 s, to at least two hosts. The transfers go on, so the copy
  counts again if a link heals. In the tester's case the ticks were recomputed after 75 s.
- **Cost:** Such ticks are recomputed although a copy exists, and a running run is reported as finished only afterwards.
- **Test:** `LastingFaultTest.ALastCopyBehindDeadLinksIsRecomputed`.
