# Nothing committed while etcd's fsyncs took over 2 s

**Found by** the core tester (a model). With fsyncs of 2.1 s on a sole member, no tick committed for 90 s.

**Cause.** The timeout of a call stopped growing at 2 s.

**Fix.** It grows to 7 s. etcd itself gives up on a request after about 6 s, so slower disks still halt commits.

**Cost.** After a long outage, a request to a silent member waits up to 7 s.

**Tests.** `EtcdMetadataStoreTest.CompletesAWriteThatTakesSeconds`.
