# What grows with the world or the ticks in a whole evacuation

**Question.** The metro needs 100 to 300 ticks/s, so a table comes every 0.2 to 0.5 s. Which parts of the whole job do not shrink with a node's share?

Unless they name 64 machines, figures are CPU times on a 32-core AMD EPYC with a load average of 40 to 80. One search varied by a factor of two between runs there.

## One table

`table_benchmark` continues a stored run, and times each part on one thread. The metros of 5 M and 30 M were measured in their first 13 tables. Their peaks
are extrapolated from tick 22,000 of the metro of 300,000, which has 9 kB of table from 61 kB of sums.

| Before these changes | 5 M | 30 M |
| --- | --- | --- |
| Anchors; destinations; toll period in tables | 268,000; 4; 2 | 1,598,000; 4; 8 |
| Table: measured; at the peak (estimate), kB | 44; 150 | 223; 900 |
| Sums that reach the leader, likewise, kB | 103; 1,000 | 614; 6,000 |
| Building a measured table, ms | 1.5 | 9 |
| Loading it; with new road delays, ms | 0.2 | 0.8; 4.8 |
| Search for the nearest shelter; for the parks, ms | 36 to 75; 30 to 45 | 450 to 820; 160 to 300 |
| A node's slice: encoding and decoding, ms | 0.5 | 0.5 |
| Once per process: the model; capacities and the road graph, ms | 100; 160 | 720; 870 |

**Wrong guess: that tables limit the metro.** On 64 machines, waits for a table or a slice were 0.5% of the critical path of the 5 M metro, and 0.8% in its tail.
The metro's cars have too few destinations for the road hierarchy. After the changes below, tables were 1.9% of the path of the 30 M metro on 400 machines.

**Missed: 10 ms per table at 30 M.** With 12 M agents at 55 ticks/s, the median node's thread for tables used 1.6% of two cores, which is about 30 ms per table, and the leader's was busy for 19% of the time.
Every node still decodes the rows of the whole world. Decoding a block of rows on its first read [followed](large-runs.md#tables).

### The search

From 718 shelters, the front of a search is all over the graph, and nearly every read missed the cache: 60 ns per anchor in a small metro, and 250 to 470 at 30 M.

| Search for the nearest shelter with random tolls, ms | 5 M | 30 M | Dense graph: city of 30 M |
| --- | --- | --- | --- |
| One queue of patches | 37 to 69 | 380 to 770 | 41 to 54 |
| **Bands of 524 m, taken in parts of 256 to 1,024 neighbouring patches** | 28 to 51 | 200 to 260 | 50 to 66 |
| The same with a queue of anchors | 19 to 21 | 140 to 280 | 38 to 46 |
| The same with a compact copy of the graph, which takes 25 MB and 0.1 s | 12 to 17 | 80 to 120 | 46 to 57 |
| The same without branches | 13 | 68 to 145 | |

All gave equal costs. The faster ones would be a second search beside the one for passages, and the compact graph would depend on the closed doors.
A search of each node's own area was not built: tolls of up to an hour make its margin about 3 km, so at 5 M each node would do about as much as a solver does now.

Few destinations are now all solved with the first table of their period, which leaves the longest lead. The leader merges the nodes' sorted sums instead of sorting them.

### New maps wait for slices

In the trace of the 5 M city on 64 machines, 20 of 22 ticks with a wait of over 60 ms for a table were the first of a new map. A moved node asks about 60 solvers, used 4 to 10 ms
of its own time, and waited 60 to 190 ms: some machine is always pausing. It now waits for late solvers only as long as searching would take. Tables were
then 0.1 to 1% of the city's critical path, against 3%, but other changes came in the same build.

In the interchange they were still 8 to 17%, against 13%. There a moved node decodes up to 726 slices, for 60 to 700 ms. It now does so on all cores, and requests the third that is
for announced tolls afterwards. That was not measured on machines.

**Failed: sending routes instead of costs.** A cost follows from the next anchor, which takes under a byte. A slice of 18,000 anchors and 6,300 links in the interchange:

| | Bytes | Encoding, ms | Decoding, ms |
| --- | --- | --- | --- |
| Costs (kept) | 74,000 to 89,000 | 0.5 | 0.2 |
| Routes, compressed | 15,000 | 0.8 to 1.0 | 2.1 to 3.1 |

The decoder reads the graph and the cost matrices at random, which exceed the cache. The later trace showed that decoding, not the network, is the limit.

## The start

| Compiling the metro of 30 M, CPU s | Before | After |
| --- | --- | --- |
| Turn conflicts: rectangles around seven bodies are tested first | 27.7 | 6.3 |
| Narrow sections: consecutive queries share the walls around them | 11.8 | 4.1 |
| Hilbert indices: a table for four levels | 2.8 | under 0.6 |
| Merging triangles: prefetched in batches | 4.7 | 1.8 |
| All, with parsing | 104 | about 68 |

The world files of both metros, the city of 30 M, Monaco and Porto Alegre were equal. Origins were placed on one thread, because a level's cost counted only its groups; that took 7 s.
GCC first removed the prefetches, since a function that only prefetches has no effect. Huge pages gained nothing. Still serial are the three triangulations and their flood fills.

| From the allocation of 64 machines to their last answer, s | Raw, to four children each | Compressed, to two |
| --- | --- | --- |
| City of 5 M | 4.5 | 2.1 |
| Interchange, 141 MB | 14.3 | 10.3; the median machine 5.3 |
| Metro of 5 M, 208 MB | 13.3 | |

Of the 5.3 s, 1.3 are decompressing, storing and mapping the file, and the start then waited 5 s for two slow machines.

| On 400 machines, with a client of 8 cores; s | Scenario file to a listed run | Preparing the nodes | To tick 0 in all |
| --- | --- | --- | --- |
| City of 30 M; the target is 15 | | 12 | 28 |
| Metro of 30 M, 1.2 GB | 38 | 47 | 88 |

The metro's fork took another 7 s to prepare on nodes that had the world.

## The end, and long runs

A report of the metro of 300,000 took 8 CPU s, nearly all for its density samples; by the number of samples, each run of 5 M takes about 50. The client is idle while the runs compute, so
`compare --wait` reduces the samples meanwhile. A reduction on the nodes would also speed up later reports, but needs the catalog's floor areas there, and a merge for cells on borders.

| At tick 181,000 of the metro of 4,000 | Wall s |
| --- | --- |
| `fork` on a cluster, 400 ticks before the end | 3.6 |
| `fork` of a directory, 1,533 ticks before the end: its first tick; its end, with the cache | 3.7; 10 |
| `compare`, `stats` and `report` of that directory | 1.1; 0.8; 0.1 |
| `report` of the URL | 3.2 |
| The longest commit gap with three nodes killed, the last at tick 130,000 | 0.22 |

At tick 70,000 of the 5 M metro, audits took a third of a core of the leader. One cause was quadratic: each retained tick of a region visited all copies of that region.
The catalog now finds them by bisection. An audit is still linear in the retained ticks times the regions.
