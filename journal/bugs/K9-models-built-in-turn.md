# K9: the leader builds the models of starting runs one at a time (open)

- **Found by:** a reviewer (a model), in the [independent check](../independent-check.md) before release 6e5e9a0.
- **How it showed:** 1,000 runs of a small hall took 128 s.
- **Cause:** The leader needs a run's model before it starts the run, and builds one at a time.
- **Fix:** None was tried. It costs time and changes no result.
- **Test:** `KnownIssueTest.ALeaderBuildsTheModelsOfTwoRunsConcurrently` counts the builds that run in sequence.
