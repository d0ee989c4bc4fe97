# The viewer showed an empty panel for a run with another origin

- **Found by:** the clients tester (a model).
- **How it showed:** A hall that was 20 m longer had its origin 1 km away, and its panel was black. Floor and Go to listed only the first run's objects.
- **Cause:** One camera was applied to each run's own coordinates.
- **Fix:** The server gives each run's origin and rotation in the frame of the first; two projections differ by the convergence of their meridians. Each panel converts the camera
  and the box of agents. A run without any common area is centred on the first, and says so. The pickers list both runs' objects.
- **Cost:** `GET /runs` of the viewer has the new field `origin`.
- **Test:** `test_runs_with_different_origins_are_aligned` and `test_run_of_a_distant_scenario_is_centered_on_the_first`.
