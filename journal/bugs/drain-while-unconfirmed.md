# Drains and downloads succeeded while the status was unconfirmed

- **Found by:** the operator's tester (a model).
- **How it showed:** etcd was restored, and the nodes with an unfinished run's history started late, so the run was listed from a manifest with no ticks.
  The holders of its records were "drained and may be stopped" at once, and erasing them lost the committed ticks. A download exited with 0 and had no tick.
  Without any loss, nodes that were drained and stopped while others were awaited stayed `awaited_nodes` for good.
- **Cause:** An audit covers only the ticks that the leader knows. The tracker did not finish a drain while etcd might lack writes, but the status reported it all the same.
  The download ignored `is_confirmed`.
- **Elsewhere:** A node with SIGTERM was released on the same evidence. And the status was confirmed as soon as the late nodes had registered, if the run was cancelled by then:
  it showed 0 of 32 ticks until their history was found.
- **Fix:** `find_node_dependency` keeps every node while etcd may lack writes and a listed run has not finished. Otherwise a drain is finished as usual, and the status reports only drains whose end is stored. The confirmation waits for the history
  of every run that has not finished. The download of such a run copies what there is, and succeeds only if the status was confirmed before the copy began.
- **Cost:** While nodes of two hosts are awaited and a run has not finished, a drain waits, a leaving node stays until its timeout, and such a download exits with 3 after two minutes. A drain takes
  one more write of etcd. After a start of all coordinators, the status is confirmed only once the cancelled and failed runs are loaded too.
- **Rejected:** Refusing the download at once. A cluster with full disks may stay unconfirmed, and its operator needs the copy most.
- **First attempt:** No drain at all while nodes are awaited. `SilentNodesDelayNoRemovalAndNoDrain` and `IrreparableTicksPreventNoDrainOfAWorkingNode` failed, and rightly: a finished
  run has its final count, and a node reports the runs that it holds and the list lacks.
- **Tests:** `UnconfirmedDrainTest.*`, `test_the_download_of_an_unfinished_run_waits_for_a_confirmed_status`.
