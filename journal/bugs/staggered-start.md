# A staggered start failed a finished run, or doubled its records

- **Found by:** the core tester (a model).
- **How it showed:** After a power loss, two or three nodes of eight started 45 s early and began to recompute a finished run. If they lacked the memory, the run
  became `failed` for good. Otherwise they recomputed all of it although the copies had returned, and 119 MB became 230 MB.
- **Cause:** A failed recomputation changed the state of an ended run, and only a generation that extends a run looked for returned copies.
- **Fix:** An ended run keeps its state. An unfinished run does not fail while a node of its last tick has not registered; it tries again when another node does,
  or after 10 minutes. A recomputation ends when an audit finds none of its remaining ticks lost.
- **Three more cases:** A recovery skipped ahead only to the last tick, and so ignored a checkpoint that returned. A run that computed without a pause never
  reloaded a history that returned; it now stops first. A cancelled run was recomputed to its marked count, and grew to its watermark when its history returned;
  it is now recomputed to the watermark.
- **Cost:** A run that fails everywhere, directly after it has lost a node for good and the coordinators have restarted, waits until it is cancelled.
- **Test:** `StaggeredStartTest`.
