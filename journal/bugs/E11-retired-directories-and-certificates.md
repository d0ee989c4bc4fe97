# Retired directories kept deleted runs, and a client stopped at an old certificate

**Found by** the operator tester (a model). A deleted run stayed in the directories of retired nodes. A client exited at the first coordinator with other credentials. The second operator tester (a model) found that
after `cluster up --nodes FEWER` and `cluster add`, two nodes served one directory, so one copy counted as two.

**Cause.** Deletions covered only the node's own directory. The certificate error was thrown inside the loop over coordinators. Running nodes kept their `--retired-dir`.

**Fix.** Deletions cover all directories, unless a retired one is read-only. The error is thrown only if no coordinator with valid credentials answers. Nodes whose retired directories change are restarted.

**Cost.** Adding nodes to a cluster with retired directories may roll a run back.

**Tests.** `tests/cluster/test_data_directories.py`, `test_a_client_skips_a_coordinator_with_other_credentials`.
