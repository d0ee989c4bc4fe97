# L6: adding nodes beside 1,000 listed runs stopped commits

- **Found by:** the tester of limits (a model).
- **How it showed:** When 92 nodes joined 8, commits stopped for up to 30 s, and healthy nodes timed out up to 306 times.
- **Cause:** At each change of the membership, one handler had every run choose its holders and call each new node. Their audits then all started in the same turn of the event loop. Each timeout was a further change.
- **The same mistake elsewhere:** The loads and the manifests of a new leader, the audits for a drain or a departure, the periodic scrubs, and the retries of initial scrubs.
- **Fix:** All of these are tasks of one `BroadcastPacer`, which starts about 256 calls per 10 ms. Running runs and uploads bypass it, and queued runs share the calls equally with those that have ended.
  A run has at most one waiting task of each kind. Until it has examined the members, its audit counts as pending, and it releases no node.
- **Rejected:** A limit on the calls in flight, which one hung node would exhaust. Skipping the nodes whose inventory lacks the run would save most calls of a scale-out, but not those of a failure or a takeover.
- **Measured:** with 998 finished runs and one at 10 ticks/s, on one machine with a load average of 20 to 70. Each figure is of one run.

  | Event | Longest commit gap | Until all runs are audited |
  | --- | --- | --- |
  | 92 nodes join 8, before the fix | 6.5 s, and 82 timeouts | 15 s |
  | The same, after it | 0.3 and 0.2 s, and none | 16 and 14 s |
  | Two of 100 nodes get SIGTERM | 0.2 s | 11 s |
  | 30 nodes are killed | 0.2 s | 8 s |
  | The only coordinator restarts | 1.7 s | 15 s |

- **Cost:** The leader makes at most about 25,000 such calls per second, so an audit of 1,000 runs on 100 nodes takes at least 4 s.
- **Remains:** One `RunSweeper::sweep_runs` sends every lifecycle to all nodes that have just joined (`KnownIssueTest.OneSweepDoesNotSendAllLifecyclesToAllNewNodes`). The gaps above include that.
  A leaving node also needs an audit of every run with ticks between two failures of other nodes, and a drain needs a moment at which all runs have examined the members.
  The pacer makes that take at least runs x nodes / 25,000 s, and while a node restarts more often, SIGTERM ends with status 3 (`KnownIssueTest.ManyRunsWithTicksDoNotKeepALeavingNodeWhileAnotherRestarts`).
  That test, with 200 finished runs, 40 nodes and a period of 0.7 s, fails without the pacer too. A fix would keep the audits that did not count the failed node.
- **Test:** `BroadcastPacingTest` counts the requests of any 10 ms with 100 runs and 40 nodes: under 700 after a scale-out, a restart and a departure, and 4,000 to 7,200 without the pacer.

## Regression: queued runs starved those that have ended

- **Found by:** the tester of the fix (a model).
- **How it showed:** With 100 nodes, 550 to 900 queued runs and a node that restarted each second, a finished run was not repaired, handed over or loaded by a new leader.
- **Cause:** The pacer served ended runs only while no queued run waited, and each restart made every queued run audit all nodes, even without a tick.
- **Fix:** The two queues share the calls equally. The audit of a run without durable or pending ticks completes without a call.
- **Measured:** with 900 runs, once each: repair took 1 s, a read after a takeover 2 s, and SIGTERM 2 s.
- **Cost:** While ended runs are audited or loaded, queued runs get half of the calls.
- **Tests:** `QueuedRunsDoNotStarveTheRepairOfAFinishedRun` fails with the strict priority, and `QueuedRunsDoNotKeepALeavingNodeWhileAnotherRestarts` with the calls of empty audits.
