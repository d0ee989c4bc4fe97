# A node removed files that Throng had not written

**Found by** the operator tester (a model). With a wrong `--data-dir`, the first deletion of a run removed everything in its `files/`.

**Cause.** `RunFiles::remove_unnamed_files` removed every entry that no manifest named.

**Fix.** It removes only `HASH.bin`. A node removes its own abandoned temporary files at its start.

**Cost.** None.

**Tests.** `test_deletion_keeps_files_that_throng_did_not_write`.
