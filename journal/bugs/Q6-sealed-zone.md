# Q6: people who wait in a sealed zone did not count as trapped

- **Found by:** the clients tester (a model).
- **How it showed:** If a study was cut off before a `via` zone's `until`, the closure of the zone's only door had no trapped agents, and could rank last.
- **Cause:** A pedestrian in its pending zone counted as having a route, and looked for an exit only after `until`.
- **Fix:** Each revision and each event sets the trapped flag of such a pedestrian to whether no open exit is reachable. This flag causes no
  revision, stops no eviction from a spawn point and does not end the run, so it changes no movement.
- **Tests:** `tests/planning/test_trapped_agents.py`.
