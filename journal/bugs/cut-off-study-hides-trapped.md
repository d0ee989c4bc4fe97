# A study that was cut off ranked a closure that traps people as harmless

- **Found by:** the clients tester (a model).
- **How it showed:** With `--ticks`, a closure that trapped 100 people ranked below one that delayed 19, and the page did not mention them.
- **Cause:** Ranks and verdicts used only the agents who were not evacuated, which includes those who were still walking.
- **Fix:** In a pair with a run that is cut off, the added trapped agents count if they are more. The verdicts of `study`, and the findings of
  `compare` for runs that are cut off, name the trapped.
- **Test:** `test_runs_that_are_cut_off_show_their_trapped_agents`.
- **Failed attempt:** Ranking first by the trapped of runs that are cut off, and by all who remain in other runs, put the worst variant last when it
  alone was cut off.
