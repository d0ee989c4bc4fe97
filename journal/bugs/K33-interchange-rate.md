# K33: an interchange of 5 million agents commits under 10 ticks/s (open)

- **Found by:** the scaling runs before release 6e5e9a0.
- **How it showed:** On 64 machines, it committed 9.1 ticks/s on average, and 7.2 in the worst 100 ticks.
- **Cause:** Regions move often, so the nodes' route caches are cold, and all nodes wait for whichever is filling its own
  ([congestion-tables.md](../congestion-tables.md#route-solves-are-not-distributed)).
- **Fix:** None is confirmed. Large worlds now solve their routes ahead, but the interchange has not been measured since.
- **Test:** None, because it needs 64 machines. `benchmarks/generate_interchange.py --agents 5000000` writes the scenario.
