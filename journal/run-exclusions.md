# Faults of a node, exclusions of a run, and a memory budget

**Problem.** Every error took a node out of service for all runs, so one run that no longer fitted in memory quarantined five nodes of six. And a node's health was five fields
that one function had to read together: each new cause added a field, and a later quarantine overwrote the end of an earlier one.

**Faults.** `Member::faults` has one entry per `FaultKind`, each with its own condition for ending. The simulator's 500 seeds passed unchanged.

**Exclusions.** An error of a model, of a step, or a repeated crash keeps only that run off the node. The allocator gives such nodes to other runs, and a run with fewer than two
other hosts asks for none until an exclusion ends. In the simulator, four nodes stay in service beside a run that fits on none, and a second run keeps its rate.

| Option | Outcome |
| --- | --- |
| Keep the node allocated, and only leave it out of the map | Needs no change of the allocator, but the run holds nodes that others could use, and never tries theirs |
| Allocate by zone whatever is excluded | A run that fits only in one of two zones would wait for ever. While one does, the allocator separates hosts instead |
| Enforce the budget with `RLIMIT_AS` | jemalloc can end by SIGSEGV at that limit, and the failing allocation may be that of another run's read |
| **Compare the resident memory with the budget** | A node computes one run, so its budget is the run's. It misses growth within 0.1 s, and within the construction of a model |

The allocator returns freed memory after 2 s. Checked at once, the next run would be blamed for its predecessor's memory, three times within milliseconds, and fail. So a node waits up to 3 s
for its memory to fall before it answers a `Prepare`. The first version checked only a newly constructed model, and a cached one then turned the wait of a started run into failed steps.
