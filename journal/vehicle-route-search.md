# Vehicle routes: a hierarchy for many destinations, buckets for a few

## Problem

Every node ran two searches over the whole network for each destination in use and each table with new queues. In the generated city of 30 M, with 204 destinations, that forced a
sampling period of 45 s, and a node that took over a busy road or met a closure searched inside a step. With one destination, as in Porto Alegre, the searches were 8% of a run of cars.

## Design

Route choice needs four times per street: without and with the delays, along the free route and along the fastest one. A path cost packs two of them into 62 bits, one as the order and one as the
tie-break, so two shortest-path problems give all four. Their results are sums and minima of integers, and do not depend on the algorithm. A test compares the two algorithms on every SIMD target.

CPU times are per table with a queue on every third lane, at a load average of 80 on 32 cores:

| Network | Before | Dijkstra with buckets | Hierarchy |
| --- | --- | --- | --- |
| Porto Alegre: 15,110 streets, 1 destination in use | 29 ms, from a profile of two nodes | 4.3 ms for 2 destinations | Not measured; about the city's 10 ms |
| City of 30 M: 10,418 streets, 204 destinations | Not measured again; 15 ms per destination with the earlier model | About 300 ms (estimate) | 10 ms, and 0.13 ms per destination that a node reads |

So both stay: the compiler stores a dissection only for more than 8 destinations. The search is also the oracle of the test.

| Change, by itself | Gain |
| --- | --- |
| Flat edges with their costs, instead of testing closures and arrivals per edge | 8.1% of a run of cars to 5.4% of a run that was a third shorter |
| Buckets of 2 s instead of a binary heap | 6.5 ms per search to 1.1 ms; the first figure is from a profile |
| The rival lanes of each turn are listed once per process | The delays of a table take 0.6 ms instead of 3.7 ms |
| A table solves each closure state of its 50 ticks when it loads | No search in a closure's step |

## Options that were not built

| Option | Why not |
| --- | --- |
| One customization of 32 bits, and a route's delay as its time minus the free time, as in the prototype | The limit on detours needs the detour and the delay separately |
| Doubles, whose minimum is faster before AVX-512 | 53 bits do not hold both times |
| Dissecting the junctions instead of the streets | A separator would hold all four streets into each of its junctions (reasoned) |
| Each destination solved by one node | The hierarchy costs less than the messages would |

METIS uses the C library's global random generator. Its calls are serialized, so that a scenario always compiles to the same bytes; results would be equal anyway.

A route may now pass through a street that has an arrival of its own destination, if a later arrival is faster with the delays. The vehicle arrives at the first, so only the estimate differs.

## Open

Each node still customizes the whole network, and each table repeats all queues, also between samples.
