# A fork of a live directory raced with thinning

- **Found by:** the storage and clients testers (models).
- **How it showed:** "cannot open .../state-000003.segment", and a directory without `run.json`.
- **Cause:** The segments were listed and then linked.
- **Fix:** A state segment that has disappeared is skipped. The history is linked last, so it says that those ticks are thinned.
- **Test:** `test_a_fork_skips_a_segment_that_disappears_after_the_listing`.
