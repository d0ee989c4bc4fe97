# A run that exhausts memory ended node after node

- **Found by:** a review of the code (by a model).
- **How it showed:** From the code only: a run whose nodes were killed was restarted on others without end.
- **Cause:** A dead node did not count as the run's failure.
- **Fix:** `CrashGuard` pauses a run after five attempts that ended in crashes without progress. The run fails if crashes follow each of three pauses,
  and none occurs during them.
- **Limit:** Up to eight attempts still end processes, and only a supervisor restarts those. A new leader counts from zero.
- **Second fix:** The core tester (a model) showed that three faulty nodes of seven made the first version fail a healthy run. Crashes of idle nodes
  now count only if no two hosts survive, progress counts from the first crash, and from the third attempt on the nodes that crashed are quarantined.
- **Test:** `CrashGuardTest`.
