# The monitor's scans tripled etcd's memory

**Found by** the operator tester (a model), in the fix of E2. With a database of 87 MB, a member peaked at 2.1 GB instead of 0.7 GB, and its monitor at 410 MB.

**Cause.** Each check fetched all values as one JSON response, four times.

**Fix.** It compares pages of 32 keys, stops once no majority can differ, and waits at least ten times its own duration. The peaks are now 0.9 GB and 72 MB.

**Cost.** A large store is compared less often, at least every 150 s.

**Tests.** `EtcdMonitorTest.LimitsTheKeysOfEachScanRequest`, `EtcdTest.DamagedMemberIsReplacedAtItsStart`.
