# Rounds: one exchange per k ticks

## Problem

On 64 two-core machines, an exchange of 2 KB with six neighbours took 6.7 ms without any work, at round trips of 2 to 3 ms. A city of 650,000 committed only
82 ticks/s there, with or without vehicles. A whole evacuation needs 250 to 500 ticks/s, and 1,000 in its tail.

## Decision

A map has a round length k of 1, 2, 5 or 10. Nodes exchange a band of 3.5 k - 0.5 m at the multiples of k, and step a shrinking halo in between.
[docs/partitioning.md](../docs/partitioning.md#rounds) has the rules and the current figures.

| Question | Choice | Rejected |
| --- | --- | --- |
| What holds the halo | Batches without state, which the router fills like any target and empties like a peer's message | Halo regions with states: they would need successors, a stable order and a finishing task, and no record needs these |
| Routes inside a round | One plan for all ticks; a step selects its entities by boxes | A plan per remaining tick count: nine times the links for each map |
| Range of the traffic | Three more boxes per region, computed for k = 10 and clipped for shorter rounds | The world's maxima, up to 487 m; or boxes per k, with which a change of k would resend every region |
| Far traffic | Sent only for the multiples of 10, also at k = 1 | |
| Streams | They last through ticks without a message, and end at a map's first tick | Ending with their peer, which would send every exchange as a snapshot |
| Storage of k | None. The history stores layouts, not maps, and no record depends on k | |
| k = 20 | | It spans a decision of the vehicles, and was estimated to gain at most 7% |

## What each part gains

| Part | Measurement |
| --- | --- |
| Rounds of 10 ticks | 80,000 thin walkers on 16 nodes of an idle machine: 11.2 to 1.8 packets per node and tick, and 439 to 615 ticks/s; with a delay of 1.2 ms, 227 to 537 |
| The collapse to one owner | 900 walkers on 16 nodes with that delay: 4,500 ticks/s. 5,000 walkers: 1,370 |
| The price of the halo | City of 500,000 on 8 nodes, 300 ticks, on a loaded machine: 29.8, 32.6, 34.4 and 39.8 CPU seconds at k = 1, 2, 5 and 10 |
| Traffic in the halo | Monaco with cars, 100,000 entities on 12 nodes at k = 10: 0.20 halo steps per own step, of which 0.002 are traffic. Ghosts per tick rise from 0.036 to 0.051 |

In that last run, the busiest node's load rose from 1.03 to 1.08 in the median, and from 1.07 to 1.33 at the 95th percentile. A halo's cost is spread over all of its node's regions,
but it jumps when a cut moves past a queue. Cuts that avoid queues would lower both the halo and that imbalance.

## The choice of k

[placement-search.md](placement-search.md) has the current choice of k and of the cuts between floors. The first estimator took the cost of an exchange as three round trips, limited to k times the mean node's idle time, and changed k only for 10%.

| Idle 32-core machine, ticks/s, one run each | k = 1 | 2 | 5 | 10 | First estimator |
| --- | --- | --- | --- | --- | --- |
| City of 500,000, 4 nodes of 8 threads | 248 | 266 | 251 | | 246 to 250 |
| City of 120,000, 16 nodes, delay of 1.2 ms | 187 | 246 | 229 | 128 | 209 |
| The same without delay | 317 | 311 | | | 261 |
| 80,000 thin walkers, 16 nodes, delay of 1.2 ms | 227 | | 526 | 537 | 556 |

It chose too long rounds for dense crowds, for three reasons.

- Idle time also comes from imbalance and from idle threads. Multiplied by k, it always reached the limit of three round trips, so a long round confirmed itself.
  The estimator, whose revised form has not been timed on an idle machine, now takes the idle time of the busiest nodes, and keeps one sample per k, so a round that was tried and gained nothing is not tried again for 30 revisions.
- The bound on halo steps idles nodes: in a metro of 100,000 at k = 10, one node's queue at a border idled 5 of 8. The remaining large ranges then looked cheap.
  A sample now also records the number of owners that the bound left.
- The whole gain on a fast network is under 10%, so the threshold is now 3%.

On 64 real machines with 25% steal, the first estimator kept k = 5 in a city of 650,000, where k = 1, 2 and 5 were equally fast and the nodes 70% idle. The bound on halo steps
left 20 to 45 owners, and a severe imbalance caused a new map every few ticks. Two further changes follow from that, and are tested only in unit tests and the simulator:

- The wait beyond three round trips now counts in the comparison of rounds. Discarding it credited every longer round with a gain that its own measurement denied.
- Maps are at least 3 (k - 1) ticks apart. A map that ends before its first whole round yields no figures for a revision.

An earlier rule for fine partitions forbade a round if any one range exceeded the bound. A nearly empty range beside a crowd then set k = 1 for all, so it uses the sum.

## Not built

- **A choice of the cuts between floors.** A halo includes all floors within its depth. Counts on an interchange gave 1.3 halo steps per own step at k = 5 with cuts, and 0.48 without,
  at 10,000 agents per node. The estimated gain of removing the cuts is 161 to 213 ticks/s there, but 52 to 54 at 75,000 agents per node. Cuts are made before any
  timing is known, and undoing one moves a whole building to one owner. The planner instead measures such halos and keeps the round short.
  A halo that follows the connectors, as the band of k = 1 does, would keep both gains.
- **A horizontal bound on a pedestrian's step.** The halo allows 0.5 m along every axis, and a step is usually 0.22 m. The halo would be 8% thinner.
- **Overlap by one exchange of slack.** It needs the halo of 2 k ticks; [pipeline.md](pipeline.md) has its estimated rates.

## Tests

The simulator's seeds use k = 10, a drawn k for each map, or the planner's choice. With default seeds, the planted bugs were caught at seed 0 (a halo that shrinks early, a tallied halo step),
120 (a stream that ends within a round) and 286 (a halo without the allowance for movement). The last is rare, because an influence must cross almost 3 m in every tick.
