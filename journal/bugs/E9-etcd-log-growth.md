# etcd's log outgrew the disk reserve

**Found by** the operator tester (a model). With 990 listed runs, an idle cluster's members filled the reserve and exited.

**Cause.** Each lease renewal logs the run list twice, and etcd kept the log of 10,000 entries.

**Fix.** etcd takes a snapshot every 100 entries and keeps one log file, so the log no longer grows with the list.

etcd 3.4 holds two log files of 64 MB, and preallocates a third before it removes one. The three members of a local cluster need 192 MB for that at once,
which an eighth of a disk below 2 GB did not cover. A larger ballast would not help, because the nodes would use the space that it frees. The reserve
of a small disk is now a third, which holds the third files whenever the disk has space for records at all.

**Cost.** A snapshot per 100 writes. A disk below 4 GB stores up to 320 MB less, and a local cluster needs 670 MB. The recovery tester (a model) showed
that a member still exited on a disk of 480 MB, so `cluster up` refuses to create a cluster on a smaller one.

**Tests.** `EtcdTest.RemovesALogFileSoonAfterItIsFull`, `test_every_member_can_preallocate_a_log_file_within_the_reserve`,
`test_no_cluster_is_created_on_a_disk_that_is_too_small_for_etcd`.

**Measured again** with 990 listed runs on a disk of 1.6 GB. Idle members take 192 MB more at each change of their log files, and their databases grow by up to 2 MB each.
With 200 MB free, the former reserve, that leaves as little as 7 MB, and with 190 MB a member exits. The present reserve of that disk is 512 MB.
