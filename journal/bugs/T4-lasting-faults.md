# The simulator healed its faults before it checked progress

- **Found by:** the reviewer (a model).
- **How it showed:** Hangs on real processes passed all seeds.
- **Cause:** Only a destroyed node outlasted the faults, closed streams dropped their messages, and only two executors could hang.
- **Fix:** The simulator has late messages, I/O errors, stale addresses, and a hang or an error of any executor. Further seeds inject faults that
  never end, and spare one coordinator and two hosts.
- **Test:** `LastingFaultSeedTest`, with 80 seeds; 2,000 passed.
