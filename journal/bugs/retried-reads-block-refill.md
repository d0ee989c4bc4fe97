# Clients that retried a lost tick prevented its refill

- **Found by:** the core tester (a model).
- **How it showed:** No refill started in 90 s, and the run waited at its last tick until the readers stopped. It now finishes 6 s after the fault.
- **Cause:** Each failed read requested an audit, and refills started only while none was pending. Continual changes of the membership did the same.
- **Fix:** A read of a record that the last audit has found lost requests no audit. After 10 s of loss, refills no longer wait for pending audits.
- **Test:** `RepairTest.RetriedReadsOfLostTicksDoNotPreventTheirRefill` and `ContinualChangesOfTheMembershipDoNotPreventARefill`.
