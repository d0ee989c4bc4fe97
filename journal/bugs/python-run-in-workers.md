# A `Run` hung in a forked worker, failed in threads, and could not be pickled

- **Found by:** the clients tester (a model), in the fix of U7.
- **How it showed:** `multiprocessing.Pool` workers hung for good on a run that the parent had read; 3% of concurrent reads raised a false "was
  replaced".
- **Cause:** A forked process took the inherited reader for dead, and waited for its output. Each thread replaced the others' reader.
- **Fix:** A reader belongs to the process that started it. One lock guards the start, a read uses one reader throughout, and a pickled run omits it.
- **Test:** `test_python_workers.py`.
