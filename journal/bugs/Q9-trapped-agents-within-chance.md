# Q9: a study with two seeds called trapped agents "No clear change"

- **Found by:** the clients tester (a model).
- **How it showed:** A closure that trapped 20 people with both seeds got "No clear change: agents not evacuated +20.0".
- **Cause:** The verdict rested on the t-test alone, which has one degree of freedom with two seeds, and a lower bound on the deviation.
- **Fix:** If a variant traps more agents than the baseline with each seed, the verdict says so, and does not list the agents not evacuated as
  within chance. `p_value` and `is_beyond_chance` remain those of the t-test.
- **Test:** `test_verdict_of_two_seeds_reports_agents_who_are_trapped_with_both`.
- **Unborn agents:** The next clients tester (a model) showed the same for 37 cars that could not start on a closed road, since `trapped_count` omits them.
  The rule now also holds if each run ends as `trapped` with more agents not evacuated than the baseline's:
  `test_verdict_of_two_seeds_reports_vehicles_that_cannot_start_with_both`.
