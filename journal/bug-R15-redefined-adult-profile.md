# A redefined `adult` profile supplied no omitted keys

- **Found by:** the planner tester (a model).
- **Symptom:** Another profile took its omitted keys from the built-in `adult`.
- **Cause:** Every profile started from the built-in values.
- **Fix:** Omitted keys come from the `adult` of the file, if it has one.
- **Cost:** Results change for such scenarios.
- **Test:** `ProfileTest.RedefinedDefaultProfileSuppliesOmittedKeys`.
