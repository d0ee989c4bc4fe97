# A coordinator aborted while its credentials were replaced

**Found by** the operator tester (a model). It ended with SIGABRT when it reconnected to etcd.

**Cause.** Each connection loads the files, and the exception left a pool thread.

**Fix.** That counts as a failed request, which is logged and repeated.

**Cost.** None.

**Tests.** `test_a_coordinator_outlasts_missing_credential_files`.
