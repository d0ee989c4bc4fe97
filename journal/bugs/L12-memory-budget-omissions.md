# L12: `--memory-budget` omitted the world's copy and version 1 control groups

- **Found by:** a reviewer (a model).
- **How it showed:** A node with a budget of 60 MB held a copy of 110 MB and went on. The default budget ignored a `memory.limit_in_bytes` of 10 MB.
- **Cause:** `read_private_memory_bytes` subtracted shared pages, which include a memfd's. `read_memory_limit_bytes` read only `memory.max`.
- **Fix:** The memory is `RssAnon` plus `RssShmem`, and the limit is the lowest of both versions.
- **Cost:** The nodes of one machine share a copy, and each counts all of it, so a budget that was set for them needs the world's size added.
- **Test:** `ProcessMemoryTest`.
