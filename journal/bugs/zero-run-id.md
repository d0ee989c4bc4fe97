# A repeated request with a run ID of sixteen zeros started several runs

- **Found by:** the core tester (a model).
- **How it showed:** Each `POST /runs` with `"run": "0000000000000000"` got a new random ID.
- **Cause:** Zero also stands for an absent ID.
- **Fix:** An explicit zero gets status 400.
- **Test:** `ApiJsonTest.RefusesARunIdOfZero`.
