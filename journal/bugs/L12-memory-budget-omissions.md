# L12: `--memory-budget` omits the world's copy and version 1 control groups (open)

- **Found by:** a reviewer (a model).
- **How it shows:** A node with a budget of 60 MB held a copy of 110 MB and went on. The default budget ignored a `memory.limit_in_bytes` of 10 MB.
- **Cause:** `read_private_memory_bytes` subtracts shared pages, which include a memfd's. `read_memory_limit_bytes` reads only `memory.max`.
- **Fix:** none was attempted.
- **Test:** `RuntimeKnownIssueTest.TheMemoryOfAProcessIncludesItsCopyOfAWorldFile`, expected to fail. The control group has none: it needs root and a version 1 controller.
