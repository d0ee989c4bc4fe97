# A study reported a closure that never happened as harmless

- **Found by:** the pages' tester (a model).
- **Showed as:** "Every change is within chance" for `aisle-1@200` in runs that end at 172 s. Only stderr warned, and only if every run ended earlier.
- **Cause:** the results did not compare an event's time with the runs' ends.
- **Fix:** `study.json` has `late_events`, with the number of runs that end before each. The verdict and the ranking name them, and a variant none of whose events happened is
  called untested. Reports and comparisons mark such an event in their heading.
- **Cost:** one more key per case in `study.json`.
- **Test:** the last three tests of `tests/planning/test_warnings.py`.
