# A confirmed status gives no agents for a run that is not loaded (open)

- **Found by:** the tester of the leader (a model), in 3 of 3 attempts, with the leader and one node paused.
- **How it showed:** For up to 2 s, `agent_count` and all counters were 0 beside the right tick count. A cancelled run also had no `name` and `owner`.
- **Probable cause, from reading:** `RunQueue::describe_run` returns defaults until the archive is loaded, and only unreported commit marks withhold the confirmation.
- No fix has been tried, and no test shows it.
