# A comparison blames a closure for a crowd that both runs trap

**Found by** the clients tester (a model).

**How it showed.** Both runs trapped 253 people in a hall that had no connection to the closed exit. `compare` and `study` ranked the hall first, with 56,105 added person-seconds; the true location had 121.

**Cause.** Each run's densities were summed up to its own end. A run ends once only trapped agents remain, so the crowd of the shorter run counted as gone.

**Fix.** The agents that remain at a run's last tick are measured as one more sample, which is repeated until the compared run ends. The catalog tells which connector each stands on, since a run is read without its world.
A study sums each case's crowding as a linear function of the last sample's index, because its baseline is compared with variants of different lengths.

**Cost.** The congested times of the shorter run in such a comparison exceed those of its own report.

**Failed attempt.** The first fix repeated those cells of the last stored sample in which some agent remained. Its tester (a model) showed that this sample can precede the closure by 20 s, and that one agent
on another floor kept a queue that had left.

**Tests.** `test_a_crowd_that_both_runs_trap_*`.
