# etcd started on another member's data, or as a second store

**Found by** the operator tester (a model). A cloned disk made the healthy member discard its data, a wrong `--index` was accepted, and a single URL in `--members` started an empty store. The second operator tester
(a model) found that an exit caused by `--listen` or a certificate made a healthy member discard its data.

**Cause.** Nothing compared the data with the options, a sole member always bootstrapped, and every exit of the trial counted against the data.

**Fix.** The peer URL that the database has for the log's member ID must be that of `--index`. A single URL is refused for the data of several members, and without data
it needs `--bootstrap`. Before a replacement, etcd must start with the same options on an empty directory. All refusals have status 2.

**Cost.** The first start of a sole member needs `--bootstrap`, as the documentation already said.

**Tests.** `EtcdTest.DataOfAnotherMemberAndASingleUrlAreRefused`, `test_a_certificate_that_etcd_refuses_changes_no_member`.

The recovery that this entry describes was replaced; see [cluster-id-and-incarnation.md](../cluster-id-and-incarnation.md).
