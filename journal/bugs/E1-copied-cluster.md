# A command for a copy of a cluster acted on the original

**Found by** the operator tester (a model). A run that was deleted in a copy of a local cluster's directory was destroyed in the original.

**Cause.** The copied store named the original's leader, and the copy's standbys redirected clients to it. The copy also kept the original's free ports, at
which the original's nodes registered. A stored ID would have been copied too.

**Fix.**

- A standby names and follows a leader only after it has seen the value change, which only a leader of this store does. This holds on real machines too.
- A local cluster's ID is a hash of its canonical path. Streams carry it, and one with another ID is refused.
- `cluster.json` records the ID for which its ports were chosen; with another one, all ports are new. A file without an ID keeps its ports if all are free.
- `cluster list --dir` and `drain --dir` require a running coordinator of that directory.

Earlier releases stored nothing that identifies their directory. A copy that preserves times shows in the file's creation time, and gets new ports.
`cp -r` shows too: it writes one file after the other, whereas in the original the times from creation to last write overlap among the logs and etcd's
databases. New ports at every upgrade would break all saved run URLs. A plain copy that an earlier release has started since, or that is on a file
system without creation times, equals an original, and keeps its ports if they are free.

**Cost.** A standby that has just started names the leader up to 0.3 s later. A moved directory gets a new URL.

**Tests.** `tests/cluster/test_copied_cluster.py`. `test_a_plain_copy_that_an_earlier_release_has_started_gets_new_ports` is expected to fail.
