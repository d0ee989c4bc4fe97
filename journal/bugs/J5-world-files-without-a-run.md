# J5: world files without a run filled a coordinator's disk

- **Found by:** a reviewer (a model).
- **How it showed:** The files of refused submissions survived `cluster collect` and a restart. On a full disk, every other world file got status 503.
- **Cause:** `CoordinatorMachine::check_cache` evicted only the files of deleted runs.
- **Fix:** `PUT /worlds` writes a marker with the time before it adds a file. The coordinator removes the marker once a stored run names the file. Otherwise it removes the file 30 minutes after its
  last upload, or after 30 s while the disk has no space for the largest world file.
- **Cost:** one synced file per new world, and a listing of the directory twice a second. Files that an earlier release has left have no marker, and stay.
- **Rejected:** removing every file that no listed run names. After a loss of etcd, the recovery of the first release's runs needs those files, and `--world-dir` may hold another's ([D8](D8-world-cache-evicts-foreign-files.md)).
- **Tests:** `UnclaimedWorldTest`, and `test_a_world_file_expires_unless_a_run_names_it`.
