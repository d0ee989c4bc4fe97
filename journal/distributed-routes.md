# Each destination is solved on one node

## The problem

Every node searched the whole route graph for every destination, each time the tolls or the closures changed. On 64 nodes those searches were 34% of all CPU time in the
interchange and 49% in the city, and searches for passages in the interchange's halls another 10%. The step of a closure searched all 242 destinations. To bound that work, tolls changed only every 60 to 75 s.

## Results

`throng run` on an idle 32-core AMD EPYC, as 64 nodes of one thread and as 2 of 16. The interchange of 5 million runs 450 ticks, with a stair closed at tick 380. The city is that of
30 million with a twentieth of its pedestrians, for 800 ticks. Each figure is one run; the final digests were equal on 2 and 64 nodes and in the reference run, and no step searched for lack of a slice.

| | c2717cf0, before | 83818377 | With the links of added patches omitted (below) |
| --- | --- | --- | --- |
| Interchange: ns per agent-step on 64 and 2 nodes | 904 and 475; 783 and 500; 857 and 453 | 624 and 443; 579 and 381 | 599 and 397; 632 and 414 |
| Their ratio | 1.90; 1.57; 1.89 | 1.41; 1.52 | 1.51; 1.53 |
| The longer commit gap at the closure on 64 nodes, s; a tick takes about 0.07 | 1.37; 0.88; 1.02 | 0.11; 0.10 | 0.11; 0.16 |
| City: ns per agent-step on 64 and 2 nodes | 977 and 365; 953 and 349 | 692 and 382 | 696 and 410 |
| Their ratio | 2.68; 2.73 | 1.81 | 1.70 |
| Share of the threads for tables and searches on 64 nodes: interchange, city | 22 to 24%, 51 to 53% | 27%, 19% | 26%, 17% |
| Toll period, s: interchange, city | 75, 60 | 15, 10 | 15, 10 |

After the change, the sweep of `benchmarks/route_choice_sweep.py` still has a greatest ratio of 1.081, and the verification suite passes the same 74 of 76 checks.

## Decisions

| Decision | Reason, and its gain by itself |
| --- | --- |
| Rooms of at most 160 m | A hall was one room, so a choice ranked thousands of passages and a slice would have been the hall. In the prototype, 605 to 475 ns per agent-step on 32 nodes |
| Slices are only a cache, and the leader takes no part | Recovery, forks and refills are unchanged, and a wrong prediction costs a search |
| A slice holds the routes that leave it, as links | The rules about queues follow a route over up to 24 passages. A bottleneck per anchor would not do: it depends on the pedestrian's own wait, and the test of a detour compares two routes |
| Areas come from the scenario, not from use | A node must know its destinations before its first step and before regions arrive. Past use cannot tell, and a miss stalls the whole cluster |
| A search with tolls ends once its area is covered | It needs the result without tolls, since proving an anchor unreachable takes the whole graph. Searches without tolls are therefore whole, but run once per closure state |
| Routes are keyed by the closures that affect them | Each full shelter is a closure, so hundreds of shelters would have meant hundreds of searches for each. Not measured |
| Nodes request slices; solvers do not push them | A push halves the messages, but needs subscriptions that survive maps and failures |
| All destinations change their tolls in one tick, and only their searches are staggered | A staggered change needs the tolls of a whole period in every table. The announced tolls are already there |
| Searches have their own thread, at normal priority | At low priority on an overloaded machine, solvers starved, and their requesters timed out and repeated the work. Behind a search of 200 ms, a table would be loaded late |
| A step waits for a slice about as long as the search would take | Excluding a slow solver instead would move its work to others, which then are slow too |
| Tables are decoded sparsely | Three arrays by passage for each table would take about 25 MB in the metropolis of 30 million (estimate), on every node |

The test of whether a detour rejoins a queue read the cost with tolls at a passage of the route without them, which a slice lacks. It now uses a lower bound of that cost.

## What was wrong at first

The first slices cost 5.1 ms each, against 14 ms for a search, so 64 nodes gained little. The guess had been 0.5 ms. For a square of 160 m in the interchange:

| | Anchors | Links | Extraction, ms | Encoding and decoding, ms |
| --- | --- | --- | --- | --- |
| The square's own patches | 3,300 | | | |
| With rooms, neighbours and a margin of 100 m; varints | 27,600 | 8,300 | 3.7 | 1.4 |
| A margin of 70 m; next anchors from one pass over the graph; lengths in control bytes | 22,000 | 7,700 | 0.8 | 0.7 |

Patches of 100 m make a slice several times larger than its square, and routes in an open hall merge late. The margin is now 30 m beyond the halo. When regions moved, the few added
patches first came with the links across their inner border too; a request now names the patches that the node has. That was expected to halve the cost of slices, and saved only 1 to 2% of the CPU time, which is within the noise.

An area's share of the world was first its share of the bounding box. The city's box is 30 km wide and mostly empty, which made the work ten times too small; it is now a share of the cells.

## The start

On the same machine, `throng check` of the full city took 5.1 s. It takes 4.1 s with roads and routes compiled concurrently, and 1.4 s with its cached world: 1 s of CPU time instead of 22.

The cache's key is computed from the bytes that the parser has read, so the scenario is always parsed. A list of files and hashes would save that, but a file could change between
the check and its use. The program's own bytes and its libraries stand for the compiler's version, since GEOS and METIS decide results too.

## What remains

- Extracting, sending and decoding slices is the largest cost that grows with the nodes in the interchange. Links for only the routes that start in a node's own rooms should remove most of them.
- Commit gaps of 0.4 to 0.7 s remain in the interchange on 64 nodes, near the ticks at which the tolls change. The likely cause, not traced, is that the slices for them are computed on the same cores.
- An area is a box, so a node in the interchange gets every destination on every floor.
- A destination with exits everywhere, such as the metropolis's nearest shelter, is one search of the whole world, and sets the toll period: about 45 s at 30 million (estimate). It could be divided by area.
- Each node builds the layouts of the patches that it steps, again when regions move.
- World files travel uncompressed.
