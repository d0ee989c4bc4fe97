# Results for roads and areas

**Problem.** A run with 274 of 333 cars below 2 m/s reported "peak density 0.0" and named no road. Nothing counted an area or a line, results over time existed only as
charts, and a map dropped any outline of over 20,000 edges, so a district had no streets.

## Where the counts are stored

| Result | Chosen | Why |
| --- | --- | --- |
| Areas and lines | Tick summaries, as counts by kind and index | Exact, and kept by retention and `--digests-only`. Households and hazards use the same counts |
| Roads | Density records | They are a function of one state, so replays, refills and forks need nothing new. Summaries pass through the leader in every tick, which thousands of roads would fill |

An area is sampled in the state from which a step starts. Tick 0 is then covered, and no code needs the model to tally the initial state; the last tick has no sample.
Crossings and containment perturb a position in the same way, so the net crossings of a ring equal the change of its occupancy exactly.

A street of the network spans several of the scenario's roads, and a short road can lie wholly within a junction. The compiler therefore cuts streets and movements into pieces
by road. Flow is the distance driven over length and time, which needs no state between samples. The slowdown is stored, because the speed limit is not in the catalog.

## Cost

GCC 12, one thread for each run, on a machine with a load of 50 to 70 on 32 cores. "Before" is the same build without road samples. Each pair ran at the same time.

| Run | CPU seconds before | After | Stored bytes before | After |
| --- | --- | --- | --- | --- |
| Metro of 200,000, 12,000 ticks | 155.0 | 158.3 | 266,612,680 | +0.075% |
| The same, 6,000 ticks | 36.3, 33.6, 31.2 | 38.0, 34.7, 28.1 | | |
| City of 250,000, 1,900 ticks | 63.1 | 63.7 | 200,145,218 | +0.020% |
| The same, 1,000 ticks | 31.4, 28.1, 28.0 | 30.8, 30.3, 28.5 | | |

The pairs differ by -10% to +8%, so they cannot resolve the cost. In a profile of the metro, the new functions have 0.06% of the samples, besides their part of the 0.39% of
`decode_path`. These runs sample every 50 ticks, and one of 30 million every 200.

With 500 lines of 100 m and 500 areas of one hectare in that metro, the run takes 177.4 s: the lines have 6.9% of the profile and the areas 0.9%. The history grows from 2.0 to 5.1 MB.

| Run | Command | Seconds |
| --- | --- | --- |
| Porto Alegre: 8,023 roads, 30,000 cars, 30,000 pedestrians, 1,800 s | `report`, first and cached | 4.1, 1.4 |
| | `series roads` | 0.4 |
| | `export --format gpkg`: 1.95 million features, 286 MB | 13.4 |
| | The same with `--layers roads,origins,exits` | 0.9 |
| Metro of 30 million, 19,000 roads, its first 1,400 ticks | `report`, first and cached; `compare` | 3.5, 1.8; 3.2 |
| One road with 1,000 measurements, 201,043 ticks | `report`, cached and without a cache; `compare` | 0.3, 7.0; 5.3 |

A whole metro of 30 million was not run. It has about 1,000 samples of up to 38,000 directions; at the rate of `series roads` above, they add about 6 s of CPU time to the first report.

## Acceptance

1,000 cars that are due in 600 s before a single lane lose 162.0 vehicle-hours on the avenue. The lane passes 2,048 cars an hour, for which 500 × (1,000 / c − 600) s is 160.8 hours.
The 179.5 hours of the design were for 1,902 an hour, so the test computes its expectation from the run's capacity.

## What was wrong

- A car that is due at tick 0 cannot exist before tick 1, so a free road had a waiting vehicle and ranked as a bottleneck. A birth is now overdue after one second.
- A line on an exit's border counted no car: a car leaves when its front is still short of the exit. The last step is now prolonged.
- Dense outlines are drawn as runs of pixels. They were first omitted if they covered 70% of the map, but the rotated metro covers half of it, and became a grey square.
  The share of pixels without an empty neighbour tells it from Porto Alegre.
- The projection of 7.5 million cell corners seemed to be the cost of the export. A cache of corners gained nothing measurable (14.7 s of CPU time without it, 16.5 s with it),
  and was removed. Much of the time goes to the walkable area of each cell, which each period measures again.
- `peak_density` remains 0.0 in the JSON of a run without pedestrians, because programs compare it with numbers. Only the page and the summary omit it.
