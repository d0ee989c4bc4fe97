# Q3: `compare` subtracted densities of different resolutions

- **Found by:** the clients tester (a model).
- **How it showed:** The same crowd looked less congested in a scenario of 50,001 agents than in one of 50,000, and the maps were missing.
- **Cause:** The common sampling interval considered retention, but not each run's own density interval.
- **Fix:** Both runs are sampled at the longer stored interval. With different cell sizes, the differences are null, and a finding says why.
- **Tests:** `test_both_runs_are_sampled_at_the_same_ticks` and `test_densities_of_different_cell_sizes_are_not_subtracted`.
