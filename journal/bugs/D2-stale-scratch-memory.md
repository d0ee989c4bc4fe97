# D2: a thread's scratch memory outlasted a run or an exception

- **Found by** the exactness tester (a model): the first case with a script, and the route search and the columns as leads. The delta was found by reading
  every `thread_local`.
- **Symptom.** A run without vehicles ended a node by SIGSEGV, if that node's previous run had ended with a car that a crowd blocked.
- **Cause.** A worker's `StepWorkspace` outlasts runs. Without lanes, nothing reloaded `VehicleStep`, so the mixed blocks read the previous run's requests to
  retreat, which point into an unmapped world file.
- **The same mistake after an exception.** A node survives `std::bad_alloc`, and these kept half-updated state:

  | Scratch memory | Effect on the thread's next use |
  | --- | --- |
  | `StepWorkspace` | Arrays of unequal sizes, and a route view without its table: crashes |
  | The patches of `encode_changes` | **A corrupt delta,** with a valid checksum |
  | The labels of `search_passage` | Wrong routes, which the shared cache kept |
  | `PositionColumns`, `PositionSplit` | Writes beyond a column that had not grown |

- **Fix.** `StepWorkspace::begin_step` discards all buffers if the last step was of another model or did not finish, so no subsystem needs a rule of its own.
  The search takes its labels from the thread, and returns them only when they are reset. The patches are cleared before their use, and each column
  tests its own size. All other `thread_local` buffers are overwritten by each use.
- **Cost.** A thread allocates its buffers again whenever it changes from one model to another.
- **Tests.** `scratch_test` shares a workspace between two runs, and fails the allocations of steps, searches, deltas and filters one by one. All six cases
  fail without the fixes, four of them by a crash.
- **Wrong guess.** The first version of the test of two runs compared only the results, and passed: a stale request moves a pedestrian to an ordinary block,
  which computes the same step. It now also compares the number of pedestrians in mixed blocks.
