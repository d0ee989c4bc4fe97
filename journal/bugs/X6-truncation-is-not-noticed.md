# A truncated open segment or world file counted as a copy

- **Found by:** the storage tester (a model).
- **How it showed:** No log line and no repair; the next single loss removed committed ticks, or the inputs of an acknowledged run.
- **Cause:** Without `O_APPEND` the next write restored the size over a hole. For world files, manifests and tombstones only the name was checked.
- **Fix:** Segments are opened with `O_APPEND`, and a failed size check after an fsync is remembered. The other files are checked by size and a read.
  A node reads world files instead of mapping them when it hashes or serves them from its disk, so a truncation cannot raise SIGBUS there.
- **Test:** `FileSystemTest.AnAppendAfterATruncationDoesNotRestoreTheSize`, `DiskFaultTest.AnOpenSegmentThatLosesOneByteIsRepaired`,
  `TruncatedInputsAndTombstonesAreStoredAgain`.
