# X3: a stored tally depended on later events

- **Found by** the determinism and history testers (models).
- **Symptom.** A run ended because a closed road held back a flow. A fork at its last tick with `--open` ended at once.
- **Cause.** The step counted a trapped spawn point as active only if the run had a later event, and otherwise not at all. The fork
  inherited the parent's tally. The jitter bound of the stall rule read the same count.
- **Fix.** Trapped spawn points have their own count, and only `Model::is_finished` reads later events.
- **Cost.** `TickSummary` has a new field, `trapped_spawn_point_count`. Older histories lack it and read as zero.
- **Tests.** `LaterEvents.*` in `vehicles_test`. They and `CacheHistory.*` repeat each step with a model that knows no later event.
