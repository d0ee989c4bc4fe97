# Thin crowds and people who wait

## Problem

A whole evacuation is mostly thin streams and people who have not started. On a real map a block of nearby pedestrians held 2.3 of 32, and paid for a
search of the wall tree, a query of the road footprint and the kernel's set-up. Sidewalks then added an A* search to half of all route revisions.

## Method

Stored states of imported Porto Alegre (30,000 agents) and Monaco (100,000), of `generate metro` (100,000) and of `generate city` (1 million, surge 400,000)
were advanced for 20 to 600 ticks by the reference simulation on one thread, with deltas and digests. The builds of a comparison ran at the same time, on a virtual
Xeon with AVX-512 under a load average of 60 to 130 on 32 cores. That makes all times about twice those of an idle core; pairs repeat within about 2%.

## What each change gains

| Change | State | Before, after (ns per agent-step) | Digests |
| --- | --- | --- | --- |
| Mixed blocks, the traffic filter and an exact vector test of the road footprint, as one change | Porto Alegre, tick 1,000 | 1,872, 797 | Equal |
| | City, tick 200 | 275, 270 | Equal |
| One query of the carriageways per search, and a cache of the route's cost from each sidewalk node | Porto Alegre | 797, 759 | Equal |
| A lone walker covers its whole straight distance between revisions, instead of half | Porto Alegre | 759, 681 | Change |
| It goes on through the next nodes of a straight sidewalk | Porto Alegre | 695, 636 | Change |
| Both only if nobody deflects it, and never past a crossing | Porto Alegre, tick 15,000 | 519, about 545 | Change |
| The queue ahead of a limit is searched by row, first in a small square, and its state is loaded in vector code | Metro, tick 25,000 | 307, 290 | Equal |
| Lists by entity class; only pedestrians are sorted | Porto Alegre, tick 15,000; city | 597, 592; 308, 307 | Equal |
| A list of the traffic, and sort digits of up to 16 bits for large grids | Monaco, all waiting; Monaco, tick 8,000; city | 75, 72; 613, 603; 293, 290 | Equal |

Mixed blocks gain nothing in the dense city: 274 ns with them, and 273 without.

**The records of the cells are built on first use,** and are not in the world file. A node then holds only those of its own area, and the compiler, the transfer
of the world and its validation do not grow. Building them was 0.3% of the profile of the first 600 ticks of a process in Porto Alegre.

**A dormant pedestrian,** who starts in more than 45 s, is revised only by events and counts no neighbours. Those two were a quarter and a tenth of the cost of a
person who waits outdoors. A spawn point that is not due is counted in vector code, and no rule visits it.

`StepWork::get_cost` scales the measured ratios to its older terms: 40 for a skipped pedestrian, 15 for a skipped spawn point, and 100 more for one in a mixed block. They were not fitted.

## Against the targets

[docs/performance.md](../docs/performance.md#real-maps-and-people-who-wait) has the whole runs. Against eac698f, the targets were 1.5 times less CPU time in Monaco, 2.5 in Porto Alegre,
no more in the dense city, and 10 for a person who waits. Only the last is met, and only indoors.

The first 4,000 ticks of Monaco and 6,000 of Porto Alegre gave 1.43 and 2.3, which overstated the whole runs. The rest is flat: in Porto Alegre the filling of mixed blocks takes 12%,
the sidewalk search and its queries about 23%, and no other function 4%. A search that is stored per node and destination, instead of repeated by each walker, is the
next step. It changes results, and needs a new argument that nobody circles. A person who waits outdoors now costs the passes over every entity: grid, sort, copies, digest and delta.

The closure sweep has two layouts above 1.1 for the last person, where it had none. That is chance of its three seeds: over 24, the two have 1.129 and 1.081, and had 1.124 and 1.075 before these changes.

## Failures and wrong guesses

| Attempt | Result |
| --- | --- |
| Caching the costs of sidewalk nodes, expected to gain 10% | With the shared query, 5%. The search is flat: 17 labels, 6 confirmed straight ways and 7 expansions |
| Doubling a revision interval where its next multiple is early enough | 2% slower |
| Long intervals also with 4 to 9 neighbours, and confirming a straight way only when its label is popped | 2 to 3% together. Not kept |
| Long intervals for everybody with fewer than 4 neighbours | That includes everybody at tick 0 and the riders of an escalator. In a single file, 4 of 80 runs instead of 1 took over 220 s. So it needs 80% of the free speed |
| Blaming a missed crossing when a walker was in the lane 26 m from it, and two fixes for that | It was overtaking, and kept its heading for 10 s. A deflected walker is now revised before its last step would reach the kerb. In 40 seeds of the sidewalk tests 2 cases miss their bounds; before all these changes, 4 did |
| Classifying the walls of 32 pedestrians in a loop of its own, on the guess that its latency is exposed | 1%, within the noise. Not kept |
| Loading the three rows of neighbours before any store | 3% slower |
| Calling a row dense at 16 pedestrians in 2.5, 3, 9, 12 or 14 m instead of 6 | From 1% faster to 3% slower |
| Huge pages for the heap; for the world file alone | 5 to 10%; 2 to 7%. Not kept: [committed-step.md](committed-step.md) has their cost in memory and system time |

## Not built

- **Sleeping entities that no pass visits.** The metro has one origin per 17 agents, only in its first hour, so they are a few percent of its peak.
  A region would need an incremental digest and a queue of due ticks, and a delta an index of its own.
- **Leaving dormant pedestrians out of the grid** unless somebody is near. It would save the sort, about a fifth of what remains, but those on roads need the
  traffic filter before the grid.
- **Mixed blocks on and near connectors.** The ordinary blocks are about 8% of Monaco's profile.
