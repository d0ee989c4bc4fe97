# Lost ticks were not refilled under retention

- **Found by:** the project's own list; the storage tester (a model) showed it.
- **How it showed:** Retained ticks stayed unreadable until the run ended.
- **Cause:** A refill reads the neighbours' records of every tick, which are thinned.
- **Fix:** For a thinned range one node steps all regions from the previous retained tick, and stores only the ticks that the run keeps. Recent ticks
  are refilled as usual.
- **Failed attempt:** The first version stored a retained tick as a snapshot, while the refill of its block stored a delta there. A read combined the two
  chains and failed its digest check (1 of 1,500 seeds). Every refill now writes snapshots at each retained tick and the next.
- **Remains:** Above 2 million agents that is too much for one node, and a generation recomputes the retained ticks at the end of the run. A suspended
  run is refilled only when it computes again.
- **Test:** `RefillTest.RefillsRetainedAndRecentTicksUnderRetention`.
  `KnownIssueTest.LostTicksOfASuspendedRunAreRefilled` shows the suspended run.
