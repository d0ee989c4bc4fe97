# Q1: `compare` and `study` omitted a new queue beside a closed exit

- **Found by:** the clients tester (a model).
- **How it showed:** With exits 8 m apart, `worsened_locations` was empty, or named a point 72 m away, although cells gained 19,955 person-seconds.
- **Cause:** A location's sum included the losses of the cells around it, so the queue that the closure removed cancelled the new one.
- **Fix:** Only cells that gain are summed.
- **Cost:** A queue that only changes its shape by chance can be listed, with the gains of its cells.
- **Test:** `test_a_queue_that_moves_to_the_next_exit_is_a_worsened_location`.
