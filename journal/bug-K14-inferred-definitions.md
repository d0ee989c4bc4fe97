# A recovery gave upgraded runs seed 0 and no closures

- **Found by:** the operator tester (a model).
- **How it showed:** With the manifest holders down at the first `cluster recover`, the inferred definition stayed after they returned.
- **Cause:** Nothing marked a definition as inferred, and listed runs were skipped. The inferred ancestors omitted deleted parents.
- **Fix:** An announced run is not inferred. An inferred manifest never overwrites a stored one, and a later recovery replaces it. Deleted runs count
  as ancestors.
- **Test:** `UnlistedRunsTest.ARecoveryReplacesAnInferredDefinitionByTheStoredOne`, `SharedRecordsStayWhileTheManifestHoldersAreSilent`.
- **Open:** If etcd is lost before a later release has ever led the cluster, the seed, the closures and the deletion are stored nowhere: e060ed5 kept
  them only in etcd. No fix is possible, so the script `k14_first_release_run_loses_seed.py` cannot hold. The recovery warns of each such run.
