# Q11: `compare` subtracted densities by layer from densities by surface

- **Found by:** the outputs tester (a model).
- **How it showed:** A stairwell's run from before the surface cells seemed less congested than a new run of the same scenario.
- **Cause:** The fix for stacked flights chose the method for each run by what that run had stored.
- **Fix:** If one run has connectors but no surface cells, `compare` measures both by layer.
- **Test:** `test_a_comparison_with_a_run_without_surface_cells_measures_both_by_layer`.
