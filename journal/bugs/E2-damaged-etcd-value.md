# One flipped bit in an etcd member changed or deleted a run

**Found by** the operator tester (a model). A bit in one member's database changed a run's seed, turned its definition into a tombstone, or made later writes succeed on that member alone.

**Cause.** bbolt has no checksums of values, each member evaluates a transaction on its own database, and nothing compared the members.

**Fix.**

- Each write also stores a checksum under a second key. A read that fails it goes to another member. A second key leaves the stored values as they are, and
  no single flipped bit makes a damaged value look like one of an earlier release. Such an older value, and an absent one, needs a second member's confirmation.
- `EtcdMonitor` compares all keys with the other members at one revision: in the trial start, and then from a process beside etcd. A member that a majority outvotes is replaced.
- `throng etcd --recover` deletes values that fail their checksum.

etcd's own corruption checks were not used: the initial one needs running peers, and the periodic one raises an alarm that stops all members' writes.

**Cost.** One more key per write; one more process per member; a scan of all keys about every 15 s. A local cluster's stopped member stays down until the next `cluster up`.

**Tests.** `EtcdTest.DamagedValueIsNotReadAndItsMemberExitsAndRejoins`, `DamagedValueWithoutAChecksumIsNotRead`, `DamagedMemberIsReplacedAtItsStart`, `RecoveryDeletesADamagedValue`.

The recovery that this entry describes was replaced; see [cluster-id-and-incarnation.md](../cluster-id-and-incarnation.md).
