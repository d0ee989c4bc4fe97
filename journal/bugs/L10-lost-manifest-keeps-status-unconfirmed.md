# L10: the status stayed unconfirmed after a manifest was lost

- **Found by:** the simulator, with seed 520033; shown on the real programs by the tester of intermittent failures (a model).
- **How it showed:** etcd had lost a run, and its manifests vanished within the 1.2 s between the nodes' first inventory and the listing. With all nodes live, the status was never confirmed.
- **Cause:** `RunSweeper::is_recoverable` trusted the first inventory, and a node does not watch the manifest of an unlisted run. So the leader kept expecting to list the run.
- **Fix:** The detailed inventory of a listing corrects which manifests a node holds.
- **Test:** `UnlistedRunsTest.TheStatusIsConfirmedAfterReportedManifestsAreLost`.
- **Open:** L10's other case, a status that stays unconfirmed while one zone is down, has another cause.
