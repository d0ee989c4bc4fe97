# A process that lacked memory ended by SIGSEGV in zstd

- **Found by:** the core tester (a model).
- **How it showed:** A coordinator with a limit on its address space crashed while it took over a run. The core dump shows `ZSTD_decompressDCtx`, called for a layout.
- **Cause:** zstd returns a null context if its allocation fails, and both contexts were used unchecked. A failed allocation of the compressor's workspace
  counted as a broken invariant.
- **Fix:** All three throw `std::bad_alloc`, so a standby or another node takes over, and the next call allocates again.
- **Open:** jemalloc 5.3.0 crashes too if it cannot allocate the cache of a thread that allocates for the first time (its issue 2247), in 2 of 110 trials. `tcache:false` avoids
  that, but puts every allocation of the nodes' threads behind the locks of two arenas, so it was not applied. A standby takes over, as after a failed allocation on the event loop.
- **Test:** `CompressionTest.AFailedAllocationThrowsBadAllocAndTheNextCallSucceeds`.
