# Hazards that catch and block

## Problem

One flood in Porto Alegre needed 499 closures, and the report could not say who was caught. A hazard needs arrival times on a grid, a count of the exposed that adds up over any
partition, and routes that avoid the reached area without a search per polygon. No state may depend on a later start, or forks would differ from whole runs.

## Catching

The rule reads only the entity and the grid, so it needs no halo. It runs after all other subsystems: it tests the position from which the step started, which `read` can confirm,
and undoes the entity's tally as remaining. One tally index holds the hazard, level and cell in 32 bits and the cohort in 16, so the history alone says who, where and when.

A cell takes the earliest of the polygons that overlap it. Testing its centre would leave a dry strip wherever a polygon is drawn to the width of a street, and miss a creek under 5 m.

## When routes change

| Option | Result |
| --- | --- |
| The plan: every twelfth congestion table lists what was reached at its sample | Up to 70 s late, also for a single polygon. Not built |
| An event for each patch and lane | Tens of thousands of events and states. Not built |
| A closable for each distinct set of delays, closed by events that the model derives from the definition, at most once a minute | Chosen |

Arrival times follow from the definition, so a table would carry nothing new. Derived events reuse the closure states, cost slices and the solves when a table is loaded. The first
change comes at once. The limit on their rate looks only backwards, so it is causal.

## Where routes change

The plan marked patches of up to 32 m by their earliest arrival. On paper that fails for a creek across a street: whoever is in its patch sees a gate on the far bank, and waits at the
water for good. So the mesh is cut along the contours of bands of a minute, and a patch lies within one band. That is exact for polygons. A slow raster would make a patch of each cell,
so bands double until the contours have 20,000 sides.

A contour can pass a wall at any distance. Dilating the hazard only moves that sliver. Each gap that no centre passes gets a portal instead, which routes treat as a narrow passage.

`hazards_test` puts four random triangles, with cells of 1 m, into the random building of three floors and 665 people. A seed fails if somebody is neither out nor trapped at the end.
Each row includes those above it.

| Change | Failing seeds | Cause of the failures |
| --- | --- | --- |
| Nobody moves into or within a reached cell | 5 of the first 5 | The funnel treats vertices in the open as no obstacles, and cuts through the water. A connector has no contours |
| Steering falls back to the first leg; those on a connector go on | 2 of 30 | Both on connectors. In another test, a centre exactly on the outline was in a sealed patch |
| Its route starts a few millimetres outside | 18 of 150 | Overtaken people stood like posts in narrow gaps and on landings |
| Only entering is forbidden, so the overtaken can give way | 4 of 150 | Routes squeezed through gaps that the margin of 20 mm closes |
| Gaps count the margin | 3 of 150 | A gap at the corner of a landing got no portal, because it lay behind the line of its one wall |
| Gaps on either side of a wall get one | 1 of 150 | No fault of hazards: [a door beside stairs](bugs/door-beside-stairs.md), where the blocked escalator sends a queue |

Freezing the overtaken had looked like the simplest rule, and caused most of the failures.

Cars first got a stop line at the start and the end of each run of equal delays, and every 10 m within it. With 100 seeds each of overloaded grids and tangled roads, 13 checks failed:
cars that were born with their front past the first line drove on, and cars whose rear was still in a junction could never park. With one more line half a car after the start, and none in the
first 5.5 m of a street, 2 remain. In each, one car entered a reached cell: one from within a junction, and one at a standstill.

The one at a standstill had changed lanes: stop lines act only along a street. A lane change now tests the cell of the car's new centre. The other had its front 1.5 m past the stop line when
the water came, and waited 54 s for room. Holding it there would block the crossing streams for good, since only a car on a lane can park, so it remains a known issue.

## Cost

The district of Porto Alegre has 115,232 residents, of whom 65% drive. A synthetic raster of 1,600 by 2,400 pixels floods it from the west at 1 m/s, from 900 s on. These are single
runs of `throng reference --threads 1 --digests-only --ticks 70000`, side by side on a 32-core machine with a load average of 60 to 70, so the times are noisy.

| Hazard | Compilation | Run | Agent-steps | Per agent-step | Caught |
| --- | --- | --- | --- | --- | --- |
| None | 1.9 s | 539 s | 831 M | 0.65 µs | 0 |
| `catches` | 2.1 s | 347 s | 547 M | 0.63 µs | 45,794 |
| `catches`, `blocks` | 2.7 s | 459 s | 616 M | 0.75 µs | 38,917 |

With `blocks`, 6% of the time is the test of whether a pedestrian is near a reached cell. With an eighth of the census, the run ends as `trapped` with and without `catches`, so nobody
stays at the edge of the water with a route. A raster of 196 million pixels and as many cells compiles in 5.3 s of CPU time and 2.1 GB, or 13 s with `blocks`.

## Files

GeoPackage geometry has its own WKB parser of 100 lines. GEOS 3.11 has no curve types, in which programs often store straight polygons. A file's hash is that of what was read, because
SQLite's log and the parts of a shapefile are separate files. 1,400 files with up to three random bytes changed gave a result or an input error, and no crash.
