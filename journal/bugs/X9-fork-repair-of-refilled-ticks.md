# The repair of a fork never ended after its parent had refilled ticks

- **Found by:** the storage tester (a model).
- **How it showed:** The same frames were copied every 0.5 s, and the ticks stayed on one host.
- **Cause:** A copy took each tick from the first store of the lineage that had it, so the fork's original records hid the snapshot of the parent's
  refilled chain.
- **Fix:** A copy takes both the original and the refilled records, from whichever stores have them.
- **Test:** `DiskFaultTest.RepairCopiesAForksOwnRecordsAndItsParentsRefilledOnes`.
