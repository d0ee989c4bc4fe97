# Losing both copies of a region

## Problem

An owner and its replica held the only copies of their regions at every tick. Losing the pair, as a rack of consecutive nodes does, left no complete tick, and the run
started again at tick 0.

## Checkpoints

| Option | Outcome |
| --- | --- |
| A third copy of every record | Not built. It costs 50% more disk and traffic, and still fails when ten neighbours are lost |
| The owner sends a forced snapshot to a third node, on the commit path | Not built. All regions would snapshot at one tick, and a slow third node would delay commits |
| The leader has a committed tick's chains copied, with the request that repair uses | **Chosen.** Nodes needed no change. Only the horizon waits, and only when the copies are 280 ticks late |

A city of 20,000 agents, 1,500 ticks on four local nodes; two hosts (no checkpoints) and four, alternately, twice each, on a loaded machine; measured with a checkpoint every 300 ticks:

| | Without | With |
| --- | --- | --- |
| Bytes on disk | 38.8 and 38.5 MB | 41.2 and 41.2 MB |
| CPU seconds | 9.6 and 9.2 | 10.0 and 9.3 |

Copies survive ten consecutive IDs exactly if their IDs are at least ten apart. With 11 to 19 nodes, an owner in the middle needs two further copies for that.

## Refilling the earlier ticks

Checkpoints alone let commits go on, but the ticks before stayed unreadable, and a generation recomputed them before the run could finish. The user's total wait was the same as without checkpoints.

| Option | Outcome |
| --- | --- |
| Report the run as finished, and recompute afterwards | Rejected. Reports of a finished run would fail |
| Recompute the ranges as a second run on some of the nodes | Rejected. It is the same work, taken from the run |
| Replay a light cone from one stored tick | Rejected. Vehicles read up to 600 m per tick, so the cone is the whole world at once |
| Step only the lost regions, with each tick's surroundings from the neighbours' records | **Chosen** |

The order of a region's entities depends on the order in which they arrived, which a replay cannot reproduce. An original delta after a refilled one would not decode, and both can
meet on one node when the lost nodes return. Writing only snapshots does not help, and is about 15 times as large. So refilled frames have segments of their own, and are a function
of the history alone (fixed blocks, entities sorted by ID), so that two refills may mix.

At first the check of a record's integrity looked at both kinds together. A damaged original delta beside a refilled snapshot then made both unreadable, and one simulated seed
refilled the same block for ever.

The same city on eight local nodes, paced at 60 ticks/s, with an owner and its replica killed at tick 1,105; one run on a loaded machine:

| | |
| --- | --- |
| Recomputed before commits went on | 265 ticks; a commit gap of 2.7 s, of which 2 s wait for the nodes to return |
| Longest other commit gap | 0.06 s |
| Ticks 0 to 840 refilled and on two hosts | 8.9 s after the loss, at tick 1,478 |
| Refilled segments | 7.6 MB, beside 52.6 MB of ordinary ones |

## Left

- A refill runs only while the run has a driver, and not under retention.
- The bound assumes that the history survives: on one of its three holders, or in the memory of a coordinator.
- The 2 s wait before a rollback is longer than most rollbacks now take.

## Two faults that other random draws exposed

- Each attempt drew its target anew. With three candidates, a node with a hung disk was drawn three times in a row, and commits
  stopped for 6.8 s (`AHungTargetDelaysNoCheckpointForLong` allows 4). A later attempt now avoids the targets that have not answered.
- When two nodes joined one after the other, rebalancing gave the only owner another replica, to even out assignments of nodes that own
  nothing. That cost a snapshot of every region, and `ADrainKeepsTheThirdCopyOfTheLastCheckpoint` saw no rollback at all, which
  was first misread as a rollback to tick 0. `assign_replicas` now changes the entries of idle nodes first.
