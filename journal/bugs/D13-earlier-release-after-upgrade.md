# D13: a coordinator of eac698f misreads the upgraded state (open)

- **Found by:** the operations tester (a model).
- **How it shows:** Started beside an upgraded cluster, it deposes the leader and confirms a status without runs. After `cluster recover` under that release and a second upgrade, each run is listed twice.
- **Cause:** That release parses the key `state` as a cluster without runs, and keeps its `list_checksum`. `StateLayout::decode_state` then appends the runs of the other keys to the recovered ones.
- **Fix:** none was attempted.
- **Test:** `KnownIssueTest.ARunThatAnEarlierReleaseHasRecoveredIsListedOnce`, expected to fail. The takeover has none: it needs that release's program.
