# A failed disk under a running node counted as a copy

- **Found by:** the storage tester (a model).
- **How it showed:** After EIO on one node, nothing was under-replicated, and the loss of a second node made a finished run unreadable.
- **Cause:** Inventories come from memory, the check of the segments only called `stat`, and the audit counted every node that answered.
- **Fix:** The check reads the last byte of each segment. Any error other than a lack of space or a missing file marks the disk as failed until a test
  write and read succeed; the inventory says so, and the audit uses its records only as sources. An audit that throws is repeated instead of reporting
  zero.
- **Cost:** One `open` and `pread` per segment and second. A read-only disk is treated as failed, so its records are copied to other hosts.
- **Test:** `DiskFaultTest.CopiesOnAFailedDiskAreReplaced`, `CopiesOnAFailedDiskCountAgainWhenItWorks`; the seeded fault `fail_disk`.
