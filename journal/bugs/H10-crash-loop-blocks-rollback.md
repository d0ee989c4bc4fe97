# A node in a crash loop blocked a rollback

- **Found by:** the scheduler tester (a model).
- **How it showed:** The run waited for "nodes that hold tick N" for as long as the loop lasted.
- **Cause:** A recomputation waited, without a bound, until no node had come or gone for 2 s.
- **Fix:** That wait ends after 10 s. A node whose last three processes each lasted under 5 s is quarantined.
- **Test:** `LastingFaultTest.ANodeInACrashLoopDoesNotPreventARollback` and `ANodeInACrashLoopStopsCausingRecoveries`.
