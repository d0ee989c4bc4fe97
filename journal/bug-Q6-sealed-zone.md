# Q6: people who wait in a sealed zone do not count as trapped (open)

- **Found by:** the clients tester (a model).
- **How it shows:** If a study is cut off before a `via` zone's `until`, the closure of the zone's only door has no trapped agents, and can rank last.
  A run that is not cut off ends as `trapped`.
- **Cause:** Inferred from the behaviour: an agent looks for an exit only after its last zone's `until`.
- **Fix:** None was attempted. It needs a change of the model's trapped flag.
- **Test:** `test_people_who_wait_in_a_sealed_zone_are_trapped`, which is expected to fail.
