# Vehicles: capacities, route choice and exits

## Problem

A ramp cut a motorway of two lanes to 2,400 vehicles/h, side streets every 15 m cut a street from 2,300 to 252, and closing a narrow bridge
shortened an evacuation from 5,431 to 3,030 s. Vehicles also left by closed exits.

Capacities are from `road_capacity.py`, in vehicles/h. "Mean" is the geometric mean of the open times of 60 networks of
`road_closure_sweep.py`: seeds 1 to 60, or 101 to 160 where it says so. Single networks vary by about 5% with any change.

## Merges

Each row adds to the one before.

| change | ramp | three lanes into two | two streets into one |
| --- | --- | --- | --- |
| before | 2,394 | 3,816 | 1,314 |
| lanes aligned by side, lane changes every 200 m, lane choice on arrival | 2,124 | 2,214 | 1,314 |
| a merging vehicle brakes gently until it is behind its virtual leader | 3,432 | 3,678 | 1,374 |
| the same with a window of 150 m instead of 45 m; not kept | 3,366 | 4,044 | 1,368 |
| it keeps the speed at which the gap is complete at the merge | 4,146 | 5,640 | 2,316 |
| a headway of 1.5 s, with the changes below (two free lanes: 5,616 to 4,884) | 4,116 | 5,022 | 2,316 |

Wrong guesses: that lane changes were what was missing (alone they made it worse), and that the reserved room limited the flow. The cause
was that two queues side by side map to one virtual lane at twice the jam density, so every vehicle started from rest: 2.55 s for 7.5 m.

Holding a vehicle back before its stop line broke the proof that a junction empties, since earlier vehicles count on it to move up.
Three of the seeded tests deadlocked. It now creeps at 0.3 m/s at least.

Sharp bends were junctions too, because a body at a mitred corner reaches into the next lane. Corners are now rounded.

A through street between two others was aligned with the right lane of a wider one, which it then shared with the right turn while the left
lane stayed empty. Both lanes are now free of the penalty for a lane change, which took one network from 1,464 to 947 s.

## Side streets

| change | every 15 m | every 25 m |
| --- | --- | --- |
| before (one-way side streets) | 1,362 | 2,112 |
| a vehicle that is admitted from a short link gives up its room | 1,800 | 2,112 |
| twice the deceleration before the stop line of a short link | 2,034 | 2,304 |

Two-way side streets every 15 m leave no link at all, so the street was one junction of 1 km with room for six vehicles. The compiler now
drops what no simple path between endpoints uses, which gives exactly the flow without them. Admission to several junctions at once was
not built: it needs a rank per junction, and a range that covers them all.

## Crossing streams

| longest wait for a stream | one lane each | three lanes each | mean |
| --- | --- | --- | --- |
| 0: one by one, as before | 1,344 | 4,002 | 945 |
| 8 s | 1,974 | 5,916 | 940 |
| 15 s | 2,130 | 6,372 | 928 |
| 25 s | 2,184 | 5,970 | 926 |

SUMO's all-way stop passes 1,332 with one lane each, so the old rule was a correct all-way stop. It was replaced because any crossing flow
then costs 40% of a junction, which makes closing its road a gain.

## Route choice

| change | mean |
| --- | --- |
| no table | 1,115 |
| delays with a weight of 0.5, 1, 2, 3, 5 | 957, 928, 911, 911, 896 |
| weight 1 without the drivers' misjudgement | 932 |
| waiting vehicles may start in another direction, and births keep their leader's speed (weight 1) | 868 |
| weight 3 and rounded corners | 857 |
| up to 20, or 100, unborn vehicles count as a queue | 810, 839 |
| 30 of them, with their wait weighted too, and streams into one street merge instead of alternating | 801 |
| a turn pays the longest queue at its junction | 778 |
| no cutting in from a wrong lane | 789 |
| seeds 101 to 160: no crossing of a stream for under 45 s | 835 to 829 |
| seeds 101 to 160: the same for any yield, merges included; not kept | 823 to 828, but more of the worst networks got slower |

A queue before a fork delays both routes alike, so link delays alone cannot move anybody to the wide road. Charging a wrong lane with the
queue that it bypasses worked until that queue was gone; then everybody cut in again. With a detour of 40 s, three lanes took 495 s against 364 s with
the shortcut closed. Higher charges gave 476 to 500 s. Only the rule that uses what a vehicle sees gave 381 s, so it is kept despite its cost in the mean.

### Oscillation

With two bottlenecks 40 s after a fork, nearly all vehicles take one route and then the other, every 3 minutes. The evacuation takes 886 s,
against about 830 s for the best split. [A prediction of the queue](bugs/K21-route-oscillation.md) damps it. These did not:

| variant | least share of a route in a minute | cost |
| --- | --- | --- |
| misjudgement up to three times the longest delay, 400 s at most | about 12% | mean 855 to 894 |
| moving vehicles beyond the static onward capacity count as queued | 0% | 893 s |
| also, a lane has at least the mean delay of its street | 0% | 894 s |

The prediction sees a surplus on the way to a bottleneck but not a deficit, which would need negative link costs. A split that changes
slowly needs state for each destination and fork, which the table does not have.

### Searches

The A* search with landmarks and its cache of choices are gone. With delays, vehicles are on every link and need the costs of all turns,
so a destination is one Dijkstra search into an array. The compiled routes remain for destinations without a queue. The price is paid on a
grid of 30 km with 3,000 distinct destinations: compiling takes 55 CPU seconds instead of 19, and a closure 44 instead of 10, with 2 GB.

The vehicles of the 5-million city alone take 28 to 31 CPU seconds for 3,000 ticks, against 16 to 17 before (alternating runs, load average
about 30), with 31,000 vehicles instead of 26,000 on the road at the end. Searches are 10% of that; the rest is mostly the junctions for lane changes.

## Exits

A vehicle cannot leave a turn, so an exit inside a junction could remove it after closing. The dead end of a two-way road is always in
a junction, that of its U-turn. Exits within 20 m of a stop line are therefore reached at the line.

## The range in Monaco

Tunnels on their own levels did not lower it (681 m). The largest junctions were dual carriageways drawn 5 to 6 m apart, whose inner
lanes overlapped for up to 478 m and passed one direction at a time. Moving them apart leaves 116 m as the largest junction, and a range of 330 m.

## Narrow sections and enclosed pedestrians

A stream of 0.5 persons/s through a passage of 2 m by 20 m held 30 cars until it ended, at about 700 s.

| variant | last car, with and against the stream |
| --- | --- |
| a section closes in the vehicles' phase once one has waited 8 s | both after 600 s; against the stream, the waiting crowd also locked the cars in |
| a vehicle in a section claims its lane without a pause | 707 s, 213 s |
| any vehicle within 8 m closes it in that phase, and claims likewise | 377 s, 714 s: the claim covered the way out |
| those in the section ignore that claim | 377 s, 198 s |

Pockets between walls and waiting vehicles remained in 2 of 4,000 strips, and an imported map had another kind: a strip of 0.5 m that
leaves its lane at a passing place. No geometric test finds all of them, and reversing is still excluded, so after 250 s the pedestrians walk
through the standing vehicles. That gives up the absence of overlaps in these runs for an end to every run. A limit of 24 pedestrians in the claim missed a strip that held 78.
