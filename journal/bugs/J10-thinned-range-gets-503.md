# `records.bin` answered 503 for good for a range with a thinned tick

- **Found by:** the connectors' tester (a model).
- **Showed as:** "no copy of region ... is reachable" on a healthy cluster.
- **Cause:** `read_record_ranges` checked only the last tick.
- **Fix:** 400 if any tick is thinned, or if the first has another generation or lacks a region.
- **Cost:** one more layout is decoded per request.
- **Test:** `TickReplayer.RefusesARangeOfRecordsWithAThinnedTick`.
- **Remainder:** a range whose records exceed 64 MiB still gets status 503. It was left so: on that status, the `cluster download` of the last release halves its range,
  and on status 400 it fails. `KnownIssueTest.ARangeOfRecordsOver64MiBIsAnInputError` shows it.
