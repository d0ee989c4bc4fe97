# Vehicle routes: hysteresis and a limit on detours

## Problem

Of 1,600 cars that queued for the only road out of a grid, 186 drove over twice the longest shortest route, up to 13.9 km. Routes have no loops within one congestion
table, but the table changes every 5 s, and a vehicle remembered nothing.

## Options

"Circling" counts those cars. "Mean" is the geometric mean of the open times of seeds 1 to 30 of `road_closure_sweep.py`; it varies by about 1% with any change. Rows of different groups are not comparable, since the
driving rules changed in between.

| Variant | Circling | Mean, s |
| --- | --- | --- |
| Only movements that reduce the free-flow time | Not built: a route to a second exit starts by increasing it | |
| Hysteresis and slower averages, with an allowance of 15 minutes | 363 | |
| An allowance of 60 s plus half the trip, and one long detour that saves three times its length | 12 | |
| The same without the long detour | 0 | |
| After the calibration of the junctions: that allowance and the long detour | 37 | 981 |
| The long detour must also have at most half the delay of the direct route | 4 | |
| At most a quarter | 0 | 983 |
| That, with 30 s plus half the trip; kept | 0 | 983 |

So hysteresis alone does nothing against circling, and the limit costs no time. The long detour stays, because without it no queue sends anybody to an exit that is minutes further away.
What separates it from circling is not its saving, which a long queue makes arbitrarily large, but that it does not end in the same queue.

The best movement within the limit cannot be judged by the next street's time, which assumes no limit. The search therefore also yields the delay along the free route.

## The delay of a movement

| Change | A fork into one lane or three, s (549 with the one lane closed) | Mean, s |
| --- | --- | --- |
| Queues by lane; a movement has the mean of its lanes | 1,117 | |
| A vehicle counts for the lane that is meant for its movement | 1,010 | 937 |
| A movement has the least delay of its lanes | 619 | 933 |
| From there: sizes averaged over 30 s instead of 10 s | 588 | 928 |
| Flows averaged over 20 s instead of 60 s | 1,107 | 938 |
| No hysteresis by delay; a third of the delay | 646; 607 | 918; 926 |
| No misjudgement | 612 | 921 |
| Waiting births do not count | 713 | 1,028 |

A queue for the narrow street fills all lanes before the fork, so by lane it delays both movements alike. Births that were spread over lanes without flow gave those lanes delays of many minutes, which
made the fork bistable; a lane's flow is now at least the mean of its street.

The charge for the longest queue at a junction made two routes that merge without a conflict equally slow. It now applies only to lanes that cross or merge. Without it, the mean of 20 networks rose from 876 to 909 s.

## A fork into one lane or three

After vehicles started only on the lane of their turn, the fork regressed: all took the one lane, and nothing queued on the road. The two columns are detours of 2 s and 38 s; with the one lane closed, they take 465 and 592 s.

| Change | Short detour, s | Long detour, s | Mean, s |
| --- | --- | --- | --- |
| Before | 555 | 863 | 984 |
| 30 waiting births count on each lane in use | | 792 | 945 |
| Waiting births also start on the lanes of slower routes | 710 | 722 | 946 |
| A wrong lane costs the street's delay | 658 | 684 | 928 |
| "Nearer to the destination" is tested at the next fork, not at the end of the next street, which a sharp bend had cut short | 613 | 558 | 930 |
| 15 waiting births | 535 | 462 | 932 |
| The delay of any rival lane is added, instead of taking the maximum; not kept | 511 | 464 | 962 |
| Twice the delay of a rival lane of the same street is added | 471 | 462 | 938 |

In the short detour, the bodies on two diverging turns can touch, so the two lanes alternate. With a weight of 1 in the last row it took 507 s; the weight was chosen on this layout, and changes the mean by less than its noise.

## The closure sweep

Of seeds 201 to 400, 179 have a ratio of at most 1.1, with a maximum of 1.59; the earlier vehicle model had 186 and 1.20. The geometric mean of the open times rose from 783 to 971 s; nearly all of that
was present before any tuning of the routes, and comes with signals, priorities and slower bends. So the sweep is worse, and this is open.

- Seed 349 (1.59; before 1.15): three lanes of one approach alternate into one lane, each vehicle from rest, so that lane carries 700 to 1,000 vehicles per hour instead of 1,700. It is a fault of the junction.
- Seed 253 (1.25; before 0.89): vehicles of other flows pass an origin, whose 300 waiting births count as only 15. A higher cap lowered the mean by at most 1%, and slowed the fork above from 462 to 558 s.
  On 18 networks over 1.1, caps of 30 and 60 lowered the open times by 4 and 5%, which includes regression to the mean; a whole sweep with them is left to try.

## Starved origins and rival queues

Two changes brought seeds 201 to 400 to 189 ratios of at most 1.1, a maximum of 1.24 and a mean of 941 s. The maximum and the mean are still worse than with the earlier vehicle model.

- Through traffic has priority over births, so a flow started only after all others had left (seeds 213, 253 and 272). Its waiting births now count up to 200 while vehicles from other origins pass.
  Without such vehicles the cap stays 15, which the fork above needs.
- The maximum of a lane's delay and its rival's gave the two lanes of an approach the same delay, so in seed 272 both fed a one-lane exit beside an empty three-lane one. The mean of the two now counts.

The columns are geometric means of open times with one random seed. "Worst" is seeds 213, 250, 253, 263, 272, 284, 302, 330, 349 and 390, so its gains include regression to the mean.

| Variant | Worst, s | Seeds 1 to 20, s |
| --- | --- | --- |
| Before | 1,329 | 879 |
| Half of a longer rival's excess counts; none of it | 1,256; 1,264 | 870; 891 |
| A cap of 60 with through traffic; of 200 | 1,271; 1,232 | 871; 870 |
| Half, and 200; kept | 1,200 | 864 |
| From there: no slow vehicle cuts into a moving lane that has the same next lane | 1,202 | 869 |
| The same for any lane; a fixed signal with left turns then missed SUMO by 30% | 1,199 | 857 |
| That with an allowance of 60, 90 or 150 s plus half the trip | 1,203; 1,179; 1,192 | 850; 858; 859 |
| No change of plan to a wrong lane within 45 m or 200 m of the junction | 1,222; 1,212 | 862; 873 |
| Platoons of 25 s, with gaps 8 m longer | 1,201 | 870 |
| No limit on a detour into a street with an exit; on one without a later queue | 1,198; 1,185 | 861; 863 |

Before the two changes, births into queues (1,333), into up to six cars of their own origin (1,349), and no slow lane changes within 45 m of a junction (1,311) made no difference on the worst ten.
Three overloaded two-way grids take 1,549, 1,375 and 1,792 s instead of 1,409, 1,574 and 1,793 s (means of four seeds).

Seed 349 remains at 1.24. Cars that cut in from rest break the platoons of a discharging lane, and the heads of all lanes change their plans together. The variants above that address these did not help.
The saturated signals of seed 272 pass about half of what the earlier model's junctions without signals did: 2,894 s against 1,440 s.

## The queue behind the head

A trace of seed 349 showed the cause. The heads of all six lanes before a signal planned the same next lane, and changed to the other together every 20 to 30 s, so one of two free roads was always idle.
A vehicle counts in the queue of its planned movement, and even a head was charged that whole queue, which is behind it. So all left the longer queue at once, which moved the queue. Seeds 206 and 238 recovered with the same change.

"Mean" is the geometric mean of the open times of seeds 1 to 40, and in the second table 1 to 30; these are not among the sweep's 201 to 400. A ratio varies by about 0.04 with any change.

| The delay of a movement on the driver's own street | Mean, s | Ratios of 349, 206, 238 |
| --- | --- | --- |
| Counts in full | 965 | 1.24, 1.21, 1.21 |
| On a correct lane, by the share of the street ahead; kept | 913 | 1.23, 1.03, 1.04 |
| The same on any lane | 921 | 1.11, 1.03, 1.07 |
| On a correct lane, falls to zero over the last 100 m | 923 | 1.12, 1.04, 1.09 |
| In full, and 300 s more for a U-turn | 957 | 1.13, 1.16, 1.18 |
| In full, and births divert for a third of the wait | 965 | 1.20, 1.15, 1.25 |
| The kept rule, with a review of the route every 1, 4 (kept) or 8 s | 912, 919, 921 | 1.18, 1.21, 1.22 for 349 |

The sweep then had 190 ratios of at most 1.1, but a maximum of 1.28: in seed 310, a signal starves an origin whose 200 waiting cars counted as 15. In seeds 348 and 349, cars that had spent their allowance
cut across to a queue from a lane that leads to a free exit.

| From there | Mean, s | 310, 348, 349 | Other effect |
| --- | --- | --- | --- |
| No change | 880 | 1.28, 1.21, 1.21 | |
| 60 or 200 waiting births always count | 871; 866 | 1.11, 1.20, 1.19; 1.16, 1.22, 1.17 | With 200, a free ring loses a quarter of its capacity |
| 200, and flows are also measured before an arrival | 866 | 1.16, 1.22, 1.17 | No queue sends anybody to a far exit |
| 200 while a queue holds them back; kept | 874 | 1.18, 1.20, 1.23 | The sweep has 192, and 1.23 |
| That, and a long detour at any time | 869 | 1.18, 1.20, 1.10 | 6 to 14 of 1,600 cars circle |
| That, if it has at most a sixteenth of the delay; kept | 871 | 1.18, 1.20, 1.15 | None circles. The sweep has 192, and 1.20 |

The sweeps of this section ran the benchmark's scenarios and selection in one process, without the command line.
