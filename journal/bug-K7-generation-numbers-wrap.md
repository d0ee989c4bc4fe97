# Generation numbers wrap around (open)

- **Found by:** a review of the code (by a model).
- **How it showed:** From the code only: a cluster has about 4.3 million terms and generations.
- **Cause:** They have 32 bits, also in the stored frames, and each takes 1,000 numbers.
- **Fix:** Not fixed: wider numbers would change every stored format. The [loop](bug-H5-unreachable-holder.md) that used them up in two days is fixed,
  and after ten generations without a commit a run starts at most one per second, so it would need 50 days.
- **Test:** `KnownIssueTest.GenerationNumbersNeverWrapAround`, which expects the failure.
