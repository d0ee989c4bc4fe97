# A checkpoint waited for good for two nodes that had left the run

- **Found by:** the core tester (a model).
- **How it showed:** A region's owner and replica left a run and died while a checkpoint was being copied. Commits stopped at tick 561 on four live hosts.
- **Cause:** Only those two were asked, and their death ended no generation.
- **Fix:** Such a checkpoint is dropped, and the newest committed tick replaces it.
- **Test:** `LastingFaultTest.ACheckpointWhoseHoldersLeaveAndFailIsReplaced`.
