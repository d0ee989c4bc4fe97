# An unfinished run of another release disabled takeovers

- **Found by:** the operator tester (a model).
- **How it showed:** After an upgrade, a leader that reached no node was never replaced.
- **Cause:** A coordinator that lacked the running run's model version counted as having no hosts, so no standby was fitter.
- **Fix:** The model version is compared separately from the host count.
- **Test:** `LastingFaultTest.ARunOfAnotherModelVersionDoesNotPreventATakeover`.
