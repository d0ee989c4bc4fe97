# After the restore of a live backup, etcd's members differed for good

**Found by** the operator tester (a model). Submissions that were acknowledged after the restore vanished, or one member never served.

**Cause.** etcd skips log entries up to its database's consistent index. In a live copy, a database can be ahead of its own log, or of the logs of the majority. The log also
records commits late, so a new leader could replace an entry that a member had applied.

**Fix.** `throng etcd` reads the log and the database before it starts etcd (https://etcd.io/docs/v3.5/learning/persistent-storage-files/).

- A database that is ahead of its log does not vote. A sole member, and `--recover`, extend the log with empty entries instead.
- Applied entries are marked as committed in the log, so Raft never replaces them.
- A member that is ahead of a running quorum is replaced. The first version lacked this, and such a member won an election after which nothing committed.
- The monitor stops a member that stores none of the others' writes after its start.
- `cluster up` sees all directories, and recovers from the most recent one if they conflict.

On real machines, members from backups of different terms that start at the same moment may get no quorum. They then log the step to take. A member with
other entries of an equal term serves until the monitor's first comparison.

**Cost.** Throng depends on etcd's file formats, and appends to its log. A start reads the whole log.

**Tests.** `EtcdTest.MemberWhoseBackupIsNewerThanTheOthersAdoptsTheirValues`, `MemberWhoseLogIsOlderThanItsDatabaseDoesNotVoteButCanBeRecovered`, `test_a_backup_of_running_members_starts_from_the_most_recent_one`.

The recovery that this entry describes was replaced; see [cluster-id-and-incarnation.md](../cluster-id-and-incarnation.md).
