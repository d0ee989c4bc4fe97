# `cluster recover` left a damaged value while a member joined

- **Found by:** the recovery tester (a model).
- **How it showed:** Two members of a local cluster had the same damaged definition, and the third had lost its data. The run stayed unreadable, although
  the command could exit with 0.
- **Cause:** The check required the damage on all members, and the joining one did not answer, or had replayed the intact value.
- **Failed attempt:** Waiting for the join. The monitor stops a member that differs from the majority, so the intact value was gone a moment later.
- **Fix:** The same damaged value on a majority counts too.
- **Test:** `test_recovery_restores_a_definition_that_is_damaged_on_all_members[True]`. Without the fix it fails in some runs only.
