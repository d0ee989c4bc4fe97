# A download could not continue at a thinned tick

- **Found by:** the clients' tester (a model).
- **Showed as:** "the history does not continue with the layout of tick 2035" at every attempt, after an interrupted `run --resume` of an interrupted download.
- **Cause:** `RunCopier` gave layouts only to ticks with a state, and a batch must start with one.
- **Fix:** a window's first tick always gets its layout, and no records if it is thinned. Uploads use the same code.
- **Cost:** none.
- **Test:** `test_a_download_continues_at_a_thinned_tick`.
- **Failed or rejected:** starting again at the previous retained tick would not serve uploads, whose first tick the leader chooses.
