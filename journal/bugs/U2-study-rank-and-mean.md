# A study ranked the milder variant first, and gave a shorter mean time for a closure that traps people

- **Found by:** the clients and planner testers (models).
- **How it showed:** Two variants that trap the same five people ranked in the order of the options. A variant that trapped the late starters had a
  lower mean time than the baseline.
- **Cause:** The paired difference of the mean time is absent when the counts differ from the baseline's, and the ranking took that as 0. The unpaired
  statistic averaged only those who left.
- **Fix:** Ties in the count are ranked by the mean time of those who leave, then by name. The statistic is absent if a run leaves agents behind, and
  the difference needs equal counts in every group.
- **Test:** `test_no_figure_or_rank_favours_a_variant_that_traps_people`.
- **Tried:** Removing the mean from the row of such a run too. It is the only figure from which a reader can check the rank, so it stays, beside
  `not_evacuated_count`.
