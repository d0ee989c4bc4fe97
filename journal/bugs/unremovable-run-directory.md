# One directory that a node could not remove stopped all removals and drains

**Found by** the core tester (a model). All nodes were `live` and nothing was logged, but deleted runs stayed, nothing was thinned, and no drain ended.

**Cause.** The error failed the node's whole sweep, and the leader removes nothing until every working node has listed its runs.

**Fix.** The node logs the error, answers the sweep, and repeats that removal each second.

**Cost.** None.

**Tests.** `DiskFaultTest.ARunThatOneNodeCannotRemoveBlocksNoOtherRemoval`.
