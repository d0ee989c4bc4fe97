# A comparison blames a closure for a crowd that both runs trap

**Found by** the clients tester (a model).

**How it showed.** Both runs trapped 253 people in a hall that had no connection to the closed exit. `compare` and `study` ranked the hall first, with 56,105 added person-seconds; the true location had 121.

**Cause.** Each run's densities were summed up to its own end. A run ends once only trapped agents remain, so the crowd of the shorter run counted as gone.

**Fix.** The crowded cells of a run's last sample are repeated until the compared run ends, if an agent remains in them at its last tick. Without that condition, a queue that left just after the last sample would stand for hours.
A study sums each case's crowding as a linear function of the last sample's index, because its baseline is compared with variants of different lengths.

**Cost.** The congested times of the shorter run in such a comparison exceed those of its own report.

**Test.** `test_a_crowd_that_both_runs_trap_is_not_added_by_the_longer_run`.
