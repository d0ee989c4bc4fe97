# The threaded simulation failed at times

- **Found by:** CI, which refused the tree of commit d0949bd0 for `ThreadedSeedTest.KeepsThePromisesUnderFaults` under AddressSanitizer. Its log lacked the assertion.
- **Reproduced:** in 1 of 86 repetitions of that build on busy cores. Seed 17 failed with "a recovery awaits nodes, although those of fewer than two hosts are down". The sanitizer reported nothing.
  That CI saw the same assertion is likely, but not proven.
- **Cause:** a false alarm of the simulator's checker. The second release stored no hosts, so after an upgrade from it, two stopped nodes of one host are rightly awaited. Real threads make the events of a seed vary, so the case occurred only at times. The test also required counts of faults and recoveries
  from a fixed range of seeds, and those counts depend on timing.
- **Fix:** the checker is corrected, and the test continues with further seeds until it has its counts. Seed 17 then passed 400 of 400 threaded repetitions in the release build.
- **The same kind:** `wait_for_exit`, the unanswered operations of the promise tests, and `test_a_download_waits_for_unreachable_ticks` depended on the speed of the cores, and are corrected.
- **Review:** a reviewer (a model) who had not written these changes found them slightly looser than before, and justified.
- **Diagnosis:** the last lines of `.ci/run` now name each failing test and its assertion.
