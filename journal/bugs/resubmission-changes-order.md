# A repeated submission changed the order of the recovered runs

- **Found by:** a developer (a model), with a tester's load.
- **How it showed:** A run that was submitted again between a loss of etcd and the recovery was listed after a later run.
- **Cause:** Its manifests got the time of the repetition.
- **Fix:** The nodes report the stored time, and the submission keeps it.
- **Test:** `UnlistedRunsTest.ARunThatIsResubmittedBeforeTheRecoveryKeepsItsPosition`.
- **Second fix:** Among themselves, such runs stayed in the order of the new requests. Each is now inserted before the first run with a later time. The same test covers it.
