# An empty option value consumed the next option

- **Found by:** the clients tester (a model).
- **How it showed:** `submit --name= --close=east` ran without the closure, and Python's `name="", seed=3` ran seed 0.
- **Cause:** CLI11 reads `--name=` as `--name`.
- **Fix:** Such an argument is split into the option and an empty value before parsing.
- **Test:** `test_an_empty_option_does_not_consume_the_next`.
