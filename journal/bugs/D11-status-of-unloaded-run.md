# A confirmed status gave no agents for a run that was not loaded

- **Found by:** the tester of the leader (a model), in 3 of 3 attempts, with the leader and one node paused.
- **How it showed:** For up to 2 s, `agent_count` and all counters were 0 beside the right tick count. A cancelled run also had no `name` and `owner`.
- **Cause:** `RunQueue::describe_run` took those values from the run's key and history, and showed defaults until they were loaded.
- **Elsewhere:** A loaded run whose last history batches were unreachable showed the agent count of an earlier tick.
- **Fix:** The run's entry in etcd has a `SpecSummary` and a `HistorySummary`, and the status shows those. The second is written with the marked tick count, and names the count that it is valid for,
  because an earlier release keeps the field without updating it. While an entry lacks either and the run is loading, the status is unconfirmed. If the run cannot load, only its own status is.
- **Rejected:** Confirming nothing until all runs are loaded: that takes 2 s after each takeover, and 30 s for a run with unreachable history. Null values: clients of the releases expect numbers.
- **Cost:** About 20 bytes per running run in each write of etcd, and one decoded tick summary per commit instead of one per run and status. The first leader after an upgrade rewrites each entry, and is unconfirmed until all runs have loaded.
- **Regression:** The tester of the fix (a model) lost the history of a run of eac698f before the upgrade. Its entry never got a summary, so the cluster was unconfirmed for 30 s after every takeover.
  The first leader that loads the run without its history now stores that in the summary, and later ones do not wait. The run's own status stays unconfirmed, because its agent count is unknown.
- **Tests:** `UnloadedRunStatusTest`. `RecoveryTest.ReportsNoFewerTicksWhileTheHistoryIsUnreachable` took an agent count for the sign of a recomputation, and now waits until the reachable committed ticks have risen from 0.
