# A fork of the URL of `throng run` was acknowledged, computed and lost

- **Found by:** the clients and storage testers (models).
- **How it showed:** The fork finished, and became unreadable when its parent's command stopped the cluster. On a lasting cluster, the option
  `has_run_directory` skipped a fork's checks.
- **Cause:** The coordinator did not know that its cluster was temporary.
- **Fix:** `throng run` tells its coordinator the one run to accept. Others get 400 with the command that works. A lasting cluster refuses
  `has_run_directory`.
- **Test:** `test_the_cluster_of_a_run_refuses_runs_that_it_would_lose`, `test_no_option_skips_the_checks_of_a_fork`.
