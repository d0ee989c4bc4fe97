# An etcd member that was killed before its first log entry never called an election

- **Found by:** CI. `EtcdRestoreTest.CopiesThatHaveStartedAloneFormOneStore` failed once under AddressSanitizer on an overloaded machine.
- **How it showed:** Two restored members logged "cluster ID mismatch" and had no quorum. With 12 copies of the test on two cores, 4 of 60 runs failed.
  In both failures that were inspected, one member's log had no entry.
- **Cause:** etcd creates its log, and lists its members on the peer port, before it stores them as the first entries. Restarted from the empty log, it has no members.
  So it called no election, published no token, and did not adopt the token of another member. The kill that ends a trial start could leave such a log too.
- **Fix:** A member that forms a successor discards an empty log, which holds no vote and no entry. A trial start continues until the log has an entry.
- **Rejected:** Discarding the log of a member that lists no members. A slow member lists none while it replays a log with votes and entries.
- **Cost:** Throng now depends on the framing of the first four records of etcd's log.
- **Tests:** `EtcdRestoreTest.CopiesThatWereKilledWithAnEmptyLogFormOneStore`, `EtcdTest.ALogIsEmptyOnlyWithoutEntries`.
- **Open:** Members whose very first start is killed with an empty log reach no quorum; empty their directories and bootstrap again (`EtcdKnownIssueTest.ABootstrapThatWasKilledWithEmptyLogsCanBeRepeated`).
  Nor do restored members whose first log write is torn by a power loss.
- **Reverted:** Moving an empty log aside at `--bootstrap`. The etcd tester (a model) showed that it replaced a used store whose logs were truncated, overwrote `member.replaced`, and accepted a wrong `--index`.
  Another attempt must check the owner first, and require that the directory has never served, is no copy, and has no pending join.
