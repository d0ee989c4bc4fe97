# The drain of a dead node never returned

**Found by** the second operator tester (a model). `cluster drain` waited without a message, although all records had two copies again.

**Cause.** It waited for the state `drained`, but a dead node stays `unreachable`, and a new leader does not list it.

**Fix.** For such a node it waits for two live hosts and a confirmed audit that finds nothing to copy. Every 10 s it prints what it waits for.

**Cost.** None.

**Tests.** `test_drain_of_a_dead_node_returns_when_its_records_are_copied`.
