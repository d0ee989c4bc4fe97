# After a takeover, every run but the first waits for its history

**Found by** the run of the 5 M metro on 64 machines (a model read its logs); a remainder of L4.

**How it showed.** The leader lost power at tick 77,000 of two runs. The baseline's commits stopped for 2.4 s, and the variant's for 5.3 s, where 3 s are required. The new leader took 2.8 s to fetch and assemble the variant's history.

**Cause.** A standby followed only the first running run, but the main job has two.

**Fix.** It follows the first four.

**Cost.** The leader sends each of those histories to every standby, which keeps them in files.

**Test.** `RecoveryTest.AStandbyFollowsTheHistoriesOfConcurrentRuns` counts the batches that the new leader fetches: 300 per further run before, under 20 now.
