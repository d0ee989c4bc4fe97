# Zones

## Problem

Providers reclaim machines by zone. With 36 or 60 local nodes, the loss of a third stopped commits for 2.5 to 26 s, and three of seven trials recomputed from tick 0.
Naming the zone in `--host` avoided that, but a host also pools its nodes' speeds, timeouts and quarantines, and shares one copy of the world file.

## Decisions

A zone is a second label, and `FailureDomains` is the one place that says which label keeps copies apart. The planner, the allocator, the history, the manifests, the checkpoints and the audit ask it.
The check for two hosts stays beside it, so wrong labels cannot put both copies on one machine.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Hosts without a label | One zone for all of them: the first labelled node of 100 would get every replica | Each is a zone of its own |
| 99 nodes in one zone and 1 in another, as when a lost zone returns | Strict separation: repair would copy everything to that node | Zones count only if a tenth of the nodes lie outside the largest |
| Two zones, of which one is lost | Wait for it | Go on with two hosts; the audit later finds the records whose copies share a zone |
| Neighbours on the curve | Sorting the nodes by zone. That orders only the first map: after a recovery the replicas own the lost ranges, and the zones interleave for good | Each zone has an interval of the curve's cost. A node keeps a range only within it, and a map with a split zone is replaced |

With exactly two zones, every history batch waits for a holder in the second, so one slow holder delays commits until it is quarantined. With three, any two of the three holders suffice, as before.

## Measurements

`benchmarks/machine_loss_benchmark.py --agents 200000 --nodes 63 --ticks 600`, three runs on an idle 32-core AMD EPYC. Each had one recovery, no recomputed record and the reference's digests.

| 21 of 63 nodes, one zone | Longest commit gap |
| --- | --- |
| Killed | 0.13, 0.13 and 0.07 s |
| Paused | 0.68, 0.73 and 0.68 s |

A silent zone that holds most of the nodes takes four ping timeouts, as any silent majority does: 2.4 s in the simulator.

My first check in the simulator reported a rollback of one tick. A history batch had been waiting for the lost zone, and became durable on new holders after the next generation had chosen its first tick.
Nothing was committed at the loss that was then recomputed, so the check now compares with the count at the loss.
