# Refills go on after the lost records have returned

**Found by** the run of the 5 M metro on 64 machines (a model read its traces).

**How it showed.** A third of the machines were cut off for 60 s. For another 46 s after their return, the variant committed about 300 ticks/s with 130,000 agents. The four nodes with
two thirds of the critical path were 3 to 18% idle, where the median node was 54% idle: they still stepped the whole world for a refill.

**Cause.** Under retention a refill computes up to 200 ticks of all regions on one node, which takes minutes at that size. Nothing ended it. A thread of low priority still gets a tenth of a busy core, in slices as long as a tick.

**Fix.** When an audit finds no lost tick, the leader sends `cancel_refills_run`, and the node ends the refill before its next tick.

**Cost.** One further kind of message. A refill still runs to its end if its leader is replaced, or if only some of the lost ticks return.

**Test.** `RefillTest.ARefillEndsWhenTheRecordsReturn`.

**Not chosen.** `SCHED_IDLE` for the read threads would starve the inventories of a busy node, which share their executor.
