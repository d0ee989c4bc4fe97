# D16: after two etcd stores have served, an acknowledged run is denied (open)

- **Found by:** the simulator, with seeds 911935 and 901714 at ea1c0f74.
- **How it shows:** The run was denied or not listed. It was never seen on the real programs.
- **Cause:** Unknown. Both seeds pass now with GCC, which proves nothing, because changes of the protocol shift a seed's events.
- **Fix:** none was attempted.
- **Test:** none, for lack of a failing seed.
