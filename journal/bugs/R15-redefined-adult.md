# R15: a redefined `adult` profile supplied no omitted keys

- **Found by** the planner tester (a model).
- **Symptom.** With `adult` at 0.5 m/s, a profile without `speed` walked at the built-in speed.
- **Cause.** Each profile started from the built-in values.
- **Fix.** Omitted keys are filled in after all profiles are read.
- **Cost.** Results change for such scenarios.
- **Test.** `ProfileTest.RedefinedDefaultProfileSuppliesOmittedKeys`.
