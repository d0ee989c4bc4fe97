# A resumed copy of a fork's history could lack a layout

**Found by** the core tester (a model), from the code of the fix of H2. Two attempts did not reproduce it.

**Cause.** If the parent recomputes a tick between two leaders' copies, the fork's history changes generation there, and no layout starts at that tick.

**Fix.** The copy adds a layout where its generation differs from that of the previous tick.

**Tests.** None shows it; `SharedHistoryTest.ALateForkCopiesBoundedBatchesAndSurvivesItsLeader` covers the resumed copy.
