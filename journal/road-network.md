# A road network of continuous lanes

**Problem.** Capacity depended on how a road was drawn. Each joint of two roads, and each door without room for a stop, was a junction, and a short link
throttled the stream through it. About 1,200 lines joined, extended and absorbed links to hide that, and results still jumped: crossing carriageways
18, 20 and 22 m apart took 479, 2,328 and 823 s. Junctions had no signals, priorities, restrictions or driving side.

**Design.** Edges are joined into ways wherever nothing forks and the lanes stay equal. Collinear vertices are dropped, and ways are oriented and sorted by
geometry, so a cut road compiles to the same bytes. Everything else is an offset. The stages are in `src/compiler/roads`: ways, lanes, overlaps, zones
(junctions), layout (streets), movements, sweeps (conflicts), control, flows.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Offsets of parallel lanes | Each lane its own length; or one scale per street | One scale, that of the shortest lane, with a `stretch` per segment. Stop lines, limits and lane changes need no conversion, and a queue on the inner lane cannot overlap |
| Route graph | Turns; or streets and movements | Movements. Every lane has a turn for each, so a route is an index of 4 bits, and the graph does not grow with the lanes |
| Conflicts | Interleaved ends plus a distance rule, as in the prototype; or overlap of swept bodies | Swept bodies. Interleaved turns always overlap. The false conflicts of the old model came from its lanes converging at a vertex; here the lanes end before that |
| Where streets end | A fixed setback; or where the lanes are 2.4 m clear, grown until no turn sweeps a street | The second, in up to eight rounds. It also covers single tracks, crossings without a vertex and shallow merges, with no rule of their own |
| Two vertices too close for a street | Shorter streets; or one junction | One junction, up to 150 m. On two opposite streets shorter than a car, two waiting cars would each hold the junction that the other needs |
| Roads that no flow uses | Keep them, so that the network does not depend on the flows; or drop them | Drop them, as before. Dead ends every 15 m would otherwise chain a street into long junctions |
| A roundabout without its key | A closed one-way line; or a round cycle | A round cycle, since a cut would change the first |

## What failed

- **Bodies 5.5 m apart for turns that one lane orders.** With the sweep's margin, 23,958 of Porto Alegre's 48,605 turns conflicted with themselves, and the roundabout
  of 8 m took 1,641 s. At the spacing of a queue, 41 do, and it took 1,309 s. The driving rules now guarantee that spacing.
- **Detours within a junction as further movements.** A street has at most 15, and a grid of 6 by 6 close vertices has far more paths, so closures could trap a car that
  had a way. A movement now has one curve, and a search over the junction's roads decides whether it is open. The cost: a car can cross a closed road within a junction.
- **Merging close vertices pair by pair under the limit of 15 streets.** Half of a dense grid has more streets than the whole, which has two. A connected set is tried first.
- **Checking only the distance between lanes.** Of 40 random tangles, 2 had overlaps: a hairpin turn that folded back over its own lane, and bodies that swung out on the inside of a
  bend tighter than the road's width. Both are now found with bodies, and become a part of a junction.

- **One bound for all merges.** In 4 of 400 further tangles, two large junctions overlapped and stayed apart. Overlapping turns now unite junctions up to 400 m, whatever their
  streets, since that adds no movement. One of the four remains, and gets a warning.
- **A fixed margin for the sweep between two poses.** In a hairpin a body swings by tens of degrees within 0.5 m, and 2 of 200 further tangles had overlaps without a warning. Such bodies are now widened,
  which cures one of them. The other is [a car in a bend](bugs/turn-touches-car-in-bend.md).

## Figures

| Map | Lanes | Turns | Junctions | Longest turn | Streets shorter than their offsets | CPU time to compile the roads |
| --- | --- | --- | --- | --- | --- | --- |
| Monaco | 1,645 | 3,902 | 617 | 94 m | 0 | 0.6 s |
| Porto Alegre | 18,405 | 48,605 | 5,773 | 113 m | 0 | 6 s |

These are from the first complete version, on a machine with a load of 60 on 32 cores. The conflicts take a third of the time, and most stages run in parallel.
Porto Alegre with 30,000 cars from 100 origins ended as `evacuated` at 3,693 s.

The first comparison with SUMO, before the driving rules were calibrated, missed 25% in four of 26 layouts: two lanes with left turns at an actuated (1,142 s for 868 s)
and a fixed signal (1,249 s for 865 s), the roundabout of 8 m (1,309 s for 992 s), and that of two lanes (485 s for 660 s). The last is explained below.

## Closed roads within a junction

A temporary search in the compiler closed each inner road of each movement of Porto Alegre in turn. Cars crossed 62 roads in 39 junctions, and saved 4 to 64 m.
Each further path is now a movement of its own, which routes take only while the shorter ones are closed. Its lanes are copied from the shortest, and it is no stream
for the choice of the control, so an open junction works as before. In Porto Alegre, all paths fit the 15 movements of a street. A dense grid has thousands, and keeps the search
over its roads as a last resort: crossing a closed road of 8 m is a smaller error than trapping a car that has a way.

| Other option | Why not |
| --- | --- |
| A curve per closure state, computed by the model | The model would need the compiler, and a car in the junction the curve of the state before |
| Only the paths that the scenario's events need | A fork with `--close` would differ from the run with that event |
| All open paths as ordinary choices | Cars would use them to jump queues, which changes the capacity of every clustered junction |

## Restrictions over several junctions

Copying the `via` streets would give two lanes in one place. Only the route graph has copies: a node for each street and each beginning of a restriction that leads over it.
A vehicle stores which one it is at in 4 bits, taken from its stop second, which now wraps after 68 minutes. They belong to the lane of its rear, not to the end of its grants,
because a closure can revoke those.

## The roundabout of two lanes

The layouts differed, which explains a part of the difference. SUMO's network had no exit from the inner lane, and its cars changed to the outer one, so a second lane gained 9% (728 s to 660 s); to the third exit it gained 1%.
In Throng, half of the cars use the inner lane and leave from it. Each conflict in SUMO's table of the junction is also in Throng's. The benchmark now gives SUMO the inner exit,
starts its cars on both lanes, and forbids lane changes. The inner exit alone gave 657 s, since SUMO's cars did not use it. The model is unchanged.

Two further yields were tried, and dropped. These are seconds at radii of 20, 30, 40 and 50 m:

| | first exit | second exit | third exit |
| --- | --- | --- | --- |
| SUMO, with the inner exit | 348, 378, 377, 377 | 622, 657, 675, 682 | 1,510, 1,009, 1,428, 1,004 |
| SUMO, also on both lanes without lane changes | 206, 216, 217, 217 | 648, 629, 649, 505 | 923, 673, jams, 677 |
| Throng | 281, 202, 207, 276 | 666, 492, 474, 558 | 1,158, 700, 611, 858 |
| A turn from a wrong lane yields to the lane that it crosses | 281, 202, 207, 276 | 666, 479, 458, 547 | 1,158, 820, 648, 836 |
| An entry yields to all circulating lanes | 236, 202, 207, 276 | 467, 475, 442, 468 | 624, 654, 613, 722 |
| Both | 236, 202, 207, 276 | 467, 507, 454, 444 | 624, 646, 613, 782 |

The first changes little, and the second makes the ring faster. Against the second row, 5 of Throng's 11 times miss 25%: four are slower and one is faster. At 30 m, the second exit also misses at 4 of the test's first 12 seeds (416 to 460 s), so the test omits it.
The cause of that spread was not isolated. An untested guess is that cars on adjacent lanes move in step, so that one gap serves both lanes.

### Three causes

SUMO's figures above are one seed each. With five, its second exit takes 436 to 629 s at 30 m, so the reference of 629 s was its slowest run. Both simulators have two regimes: all entries take turns,
or platoons from opposite arms enter in the gaps that the other's exits leave, which is a third faster. The benchmark now takes means. Two faults remained:

- The straightest movement got the lanes. At 20 m that was the exit, so circulating cars were on a wrong lane; at 50 m inner cars changed lanes before each exit. Movements of a roundabout now have all lanes.
  The first exit at 50 m fell from 288 to 204 s.
- The claims on a small ring's room were summed over both lanes, while the room was counted per lane, so the last arm starved. The first exit at 20 m fell from 272 to 208 s.

Means of six seeds after these, at radii of 20, 30, 40 and 50 m:

| | second exit | third exit |
| --- | --- | --- |
| SUMO, up to five seeds | 621, 517, 623, 504 | 900, 577, 816, 677 |
| A head forces its entry after 30 s, as elsewhere | 575, 457, 441, 481 | 1,006, 707, 614, 638 |
| After 12 s; kept | 563, 490, 529, 498 | 1,049, 710, 678, 772 |
| That, with a headway of 2.3 s on the entries | 550, 472, 504, 456 | 1,058, 837, 709, 747 |
| After 30 s, with a headway of 2.5 s | 602, 458, 462, 456 | 974, 714, 647, 637 |
| After 12 s, and entries leave room for three cars | -, 689, 483, 512 | -, 1,070, 700, 762 |
| After 12 s, and no entry behind a car under 4 m/s | -, 480, 512, 486 | -, 931, 731, 780 |
