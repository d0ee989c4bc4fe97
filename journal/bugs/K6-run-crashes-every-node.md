# A run that exhausts memory ended node after node

- **Found by:** a review of the code (by a model).
- **How it showed:** From the code only: a run whose nodes were killed was restarted on others without end.
- **Cause:** A dead node did not count as the run's failure.
- **Fix:** `CrashGuard` pauses a run after five attempts that ended in crashes without progress. The run fails if crashes follow each of three pauses,
  and none occurs during them.
- **Second fix:** The core tester (a model) showed that three faulty nodes of seven made the first version fail a healthy run. Crashes of idle nodes
  now count only if no two hosts survive, progress counts from the first crash, and from the third attempt on the nodes that crashed are quarantined.
- **Third fix:** A tester (a model) read that lost files counted as crashes, as did broken connections; in the simulator either paused a healthy run. A
  crash is now taken back when the same process answers again.
- **Fourth fix:** A developer (a model) showed that three such runs, as of one study, never failed. Each one's crashes ended the others' pauses, and a
  suspension reset the count. Only crashes of idle nodes now end a pause, and the count outlasts a suspension.
- **Open:** Up to eight attempts of each run still end processes, and only a supervisor restarts those. A new leader counts from zero. The leader cannot
  tell the kernel's kill from an operator's, so it needs the repetitions as evidence.
- **Test:** `CrashGuardTest`; open: `KnownIssueTest.ARunThatCrashesEveryNodeEndsEachProcessAtMostTwice`.
