# A node at its memory limit also failed small runs

- **Found by:** the tester of the repair fixes (a model).
- **How it showed:** Under `prlimit --data`, after a large run had failed, a small one failed with "thread: Resource temporarily unavailable".
- **Cause:** Each executor started its thread with its first task, when no memory was left for the stack. A `ThreadPool` that could start only some
  of its workers ended the process.
- **Fix:** The executors start with the process. Such a pool joins its workers and throws, so only the read or refill fails.
- **Test:** `ProcessEnvironmentTest.AllExecutorsWorkAtTheMemoryLimit` and `APoolThatCannotStartAllThreadsThrows`.
