# A recovery gave upgraded runs seed 0 and no closures

- **Found by:** the operator tester (a model).
- **How it showed:** With the manifest holders down at the first `cluster recover`, the inferred definition stayed after they returned.
- **Cause:** Nothing marked a definition as inferred, and listed runs were skipped. The inferred ancestors omitted deleted parents.
- **Fix:** An announced run is not inferred. An inferred manifest never overwrites a stored one, and a later recovery replaces it. Deleted runs count
  as ancestors.
- **Test:** `UnlistedRunsTest.ARecoveryReplacesAnInferredDefinitionByTheStoredOne`, `SharedRecordsStayWhileTheManifestHoldersAreSilent`.
- **Lost for good:** If etcd is lost before a later release has ever led the cluster, `--seed`, added closures and deletions are stored nowhere: e060ed5
  kept them only in etcd. So the script `k14_first_release_run_loses_seed.py` cannot hold, as a second reader (a model) confirmed. The world file has
  the scenario's own seed, which would be a guess too. A deleted parent is listed again.
- **Second fix:** Reports, comparisons, the list, the viewer and `/definition` stated seed 0, no closures and a tick limit. They now say null or
  "unknown". `test_no_output_states_the_seed_and_closures_that_were_lost_with_etcd` replaces the test that expected the closures.
- **Expected failure:** `test_a_recovery_without_etcd_restores_seeds_closures_and_deletions`.
