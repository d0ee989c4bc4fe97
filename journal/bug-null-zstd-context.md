# A process that lacked memory ended by SIGSEGV in zstd

- **Found by:** the core tester (a model).
- **How it showed:** A coordinator with a limit on its address space crashed while it took over a run. The core dump shows `ZSTD_decompressDCtx`, called for a layout.
- **Cause:** zstd returns a null context if its allocation fails, and both contexts were used unchecked. A failed allocation of the compressor's workspace
  counted as a broken invariant.
- **Fix:** All three throw `std::bad_alloc`, so a standby or another node takes over, and the next call allocates again.
- **Limit:** With a limit of 29 MB, a daemon crashes in jemalloc before `main`.
- **Test:** `CompressionTest.AFailedAllocationThrowsBadAllocAndTheNextCallSucceeds`.
