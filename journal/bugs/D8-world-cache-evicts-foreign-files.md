# D8: the world cache evicted files that it had not written

- **Found by** the connectors tester (a model).
- **Symptom.** With `THRONG_CACHE_DIR` at a directory whose `worlds` held over 2 GiB of the user's files, `throng check` deleted them without a message.
- **Cause.** `trim_world_cache` took every regular file for an entry.
- **Fix.** Entries end in `.throng-cache`, and only those count towards the limit or are removed.
- **Rejected.** Recognising the former names of 32 hexadecimal digits. Any store that names its files by a hash has such names.
- **Cost.** Entries of ea1c0f74, at most 2 GiB, stay until the user deletes them.
- **Test.** `test_only_entries_are_evicted` in `tests/planning/test_world_cache.py`.
