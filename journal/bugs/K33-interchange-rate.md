# K33: an interchange of 5 million agents commits under 10 ticks/s

- **Found by:** the scaling runs before release 6e5e9a0.
- **How it showed:** On 64 machines, it committed 9.1 ticks/s on average, and 7.2 in the worst 100 ticks.
- **Cause:** Regions move often, so the nodes' route caches are cold, and all nodes wait for whichever is filling its own
  ([congestion-tables.md](../congestion-tables.md#route-solves-are-not-distributed)).
- **Fix:** Divided route searches, rounds, and a placement that moves fewer regions. It then committed 20 to 30 ticks/s in its worst 100 ticks ([time-trace.md](../time-trace.md)).
- **Test:** None, because it needs 64 machines. `benchmarks/generate_interchange.py --agents 5000000` writes the scenario.
