# An early recovery made a fork's shared ticks unreadable

- **Found by:** an operator tester (a model).
- **How it showed:** Runs of e060ed5 were recovered while the nodes with the parent's records were down. A second recovery did not help.
- **Cause:** Ancestors were sought only among the runs of one recovery, and an inferred run was never inferred again.
- **Fix:** Each recovery scans all inferred runs, and adds the ancestors and ticks that it finds.
- **Test:** `test_a_second_recovery_finds_the_records_that_a_fork_shares`.
- **Cost:** Each recovery reloads those runs, so a concurrent read of one may get status 503.
