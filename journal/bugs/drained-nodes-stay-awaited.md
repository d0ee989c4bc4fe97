# Drained nodes stayed awaited after a recovery in two stages

- **Found by:** the recovery tester (a model). It was a regression of 7aca3a7 and e5dd901.
- **How it showed:** Two nodes were drained and retired while node 0 was down, and etcd was lost. `cluster recover` ran with node 0, and then with all
  nodes. No records were removed from then on.
- **Cause:** The first recovery awaited the nodes that node 0 remembered. The second restored their drains, but went on awaiting them.
- **Fix:** Restoring a list of draining nodes removes them from the awaited ones, which is the result of one recovery with all nodes.
- **Test:** `UnlistedRunsTest.ARecoveryStopsAwaitingTheNodesWhoseDrainItRestores`.
