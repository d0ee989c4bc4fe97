# etcd's log outgrew the disk reserve (partly fixed)

**Found by** the operator tester (a model). With 990 listed runs, an idle cluster's members filled the reserve and exited.

**Cause.** Each lease renewal logs the run list twice, and etcd kept the log of 10,000 entries.

**Fix.** etcd takes a snapshot every 100 entries and keeps one log file, so the log no longer grows with the list.

Open: etcd 3.4 preallocates each log file of 64 MB before it removes the previous one, and that size is fixed. The three members of a local cluster need 192 MB
at once, and their databases may grow meanwhile. An eighth of a disk below about 2 GB does not cover that, so one member still exits in some runs of the tester's script on its disk of 1.6 GB.
A larger ballast would not help, because the nodes would use the space that it frees. etcd also keeps 5,000 entries in memory.

**Cost.** A snapshot per 100 writes.

**Tests.** `EtcdTest.RemovesALogFileSoonAfterItIsFull`; open: `tests/known_issues/test_etcd_reserve.py`.
