# A malformed world file crashed every coordinator

- **Found by:** the clients tester (a model).
- **How it showed:** One modified upload ended each leader in turn, and again after each restart.
- **Cause:** The model trusts the sizes and indices in a world file, and the handlers caught only `Error`.
- **Fix:** A world file ends with a hash, which a submission and a run's driver verify. The handlers catch `std::exception`, and fail the call or the
  run.
- **Second fix:** A developer (a model) changed single words of a file and wrote a new hash, which could still crash the model. `validate_world` now checks the sizes,
  indices, ranges and divisors. It takes 20 ms for the city of 5 million agents, and every world that the C++ tests compile passes through it.
  Of 15,802 such files it refuses 6,025, and none of the others crashes or hangs a reference run.
- **Third fix:** Wider mutations (NaN, infinities, extreme values, whole columns, one coordinate throughout the file) crashed or hung 63 of 28,000
  reference and sharded runs, and more with the standard library's assertions. `validate_world` now bounds radii, speeds, cost factors and lengths, and
  checks passages and incoming turns. The walk along a segment visits at most as many cells as the mesh has, and an entity that leaves twice fails
  the tick. Valid worlds keep their trajectories.
- **Limit:** It does not prove the geometry and the route costs right, so a file that a client with credentials forges with care may still end a node's process.
- **Test:** `MalformedWorldTest`.
- **Fourth fix:** A reviewer of tests (a model) ran 41,000 accepted files with one or two changed words. 42 ended the process with SIGSEGV: 39 had a vehicle
  destination with an `arrival_count` of 0, and 3 had changed arrivals. `validate_world` now refuses a flow without an arrival, and an arrival on a turn that leaves
  another link or leads to one. A vehicle that misses its arrival fails the tick. The 42 files were not run again, and the place of their crash is not confirmed.
