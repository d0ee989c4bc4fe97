# Contraflow as a second road network

## Problem

A variant with contraflow must be a fork of its baseline, so both need one world file. Listing the variant must change no trajectory of the baseline. And the
avenues that planners reverse are mostly divided: in Porto Alegre, Avenida Ipiranga is 55 one-way roads on both sides of a canal.

## Options

Only the third was built. The first two were rejected by reading the rules, not by measurement.

| Option | Why not |
| --- | --- |
| Closed extra lanes on the outbound street | It cannot reverse a separate carriageway. Births, lane changes, parking and the delays all read a street's lane count |
| Closed extra streets in the one network, as the first design had it | The baseline reads the count of a street's movements (`leads_closer`), the rivals of a turn, the number of streets (the sampling period) and a street's index (a driver's misjudgement), so each needs an exception. The junctions would keep the lanes, sizes and phases of two-way traffic |
| **A complete network for each state of the roads, appended to the same arrays** | It costs a compile of the roads and their memory for each, and all vehicles must move at once |

With the third, the compiler treats a contraflow like any drawn road, so its lanes, conflicts and signals need no new rule. Indices of network 0 do not change. The ranges, the
validation, the stop lines of hazards and the samples of roads work on the concatenated arrays without knowing of networks. Only `flows` and `destinations` are selected by network.

## The change-over

The move is a function of a vehicle's own state, at the end of the last step of a congestion table. So no table serves two networks, no birth is pending, and the next step is a
decision. It needs no new reach, only a larger displacement. Parking, which takes no space, handles each case in which the road under a car has changed. The first design
closed the entries and waited a fixed time before parking the rest. That is left out: the user adds the time to the event, and inbound traffic is small in an evacuation.

| 600 cars due at once | Vehicles per hour | With contraflow |
| --- | --- | --- |
| Two-way, one lane per direction | 2,250 | 4,500 |
| Two-way, two lanes per direction | 4,500 | 9,000 |
| Divided, one lane per carriageway | 2,062 | 4,016 |

## What went wrong

| Guess | Found by | Correction |
| --- | --- | --- |
| The road footprint only skips tests, so it can cover all networks | 25 more seeds of the test of listing: in seed 102, a pedestrian's birth in a square came a tick later | Two footprints. The rules use the first until a contraflow. All entities of 50 seeds of four generators are now equal |
| Hazards close the lanes of each network independently | Reading: their closures are grouped by the minute, so an arrival on another network could shift a group | Those closures wait for the first change of network |
| A lane within 0.25 m of a car's centre is the same lane | Seed 109 of 60 further ones: a car jumped 1 m in a bend | The lanes must be within 0.1 m under the whole body |
| Every origin has a street in each network | Seeds in which all roads of a junction lead into it | Such cars start beside the junction |
| The home sites of households do not depend on a line's direction | Reading: a reversed line lists them in the reverse order | Each network takes the sites of the roads as drawn |
| The warnings of a further network repeat the first one's | Seed 146: two cars touched where the merged lanes leave no room between junctions | New warnings are passed on. That overlap remains, as in any network with this warning; it is the only failure in 60 seeds of five generators |

## The direction of a road

The nearer end of each road reverses single pieces of a bend. The distance along the roads to the one vertex that is nearest to the point reverses the end of one carriageway, if a crossover
lies before it. The cost is therefore the distance along the matched roads plus three times the straight rest, from any vertex.
