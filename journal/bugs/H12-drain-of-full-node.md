# The drain of a node with a full disk never returned

- **Found by:** the storage tester (a model).
- **How it showed:** All records were copied, and the node stayed `disk_full`.
- **Cause:** A disk error or a quarantine took precedence over `drained`.
- **Fix:** `drained` takes precedence.
- **Test:** `DiskFaultTest.ANodeWithAFullOrFailedDiskCanBeDrained`.
