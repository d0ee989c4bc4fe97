# D1: the sample of blocked lanes depended on the partition

- **Found by** the exactness tester (a model).
- **Symptom.** Without a fault, a cluster run of a jammed loop of long one-way streets differed from the reference, and so did `reference --threads 4`.
  After the loss of two hosts, the run failed, because a recomputed congestion table differed from the stored one.
- **Cause.** `sample_blocked_lanes` took the first entry of a lane in `LaneIndex` for the lane's head. The index lists a vehicle on each lane for which it
  has a grant, and holds only owned vehicles and ghosts. A standing vehicle with a grant into a long lane was therefore the head wherever the true head was
  out of range. Both added a term, and their sum named a wrong lane. No test compared the sums, only the entities.
- **Fix.** Only a vehicle near the end of a lane, which reads all vehicles ahead of it there, adds the term of the head. A vehicle before the lane adds a
  second kind of term, if nobody is ahead of it on the part that the junction reads (75 m). Each kind has its own half of the sum, and at most one term.
  The search for cycles follows the head's term, or else that of the entry. It lists only lanes with a blocked head.
- **Rejected.** Dropping the term of a vehicle before the lane. A gridlock can lead through an empty lane whose entry such a vehicle holds.
- **Cost.** No change of a format. A cycle can now also lead through the entry of a lane that has vehicles beyond 75 m, so a gridlock may end differently.
- **The other samples** read only their own entity (queues of pedestrians and vehicles, progress), or a bounded part of a lane (birth queues) or of the
  crowd (exit capacities). The stricter tests found no difference in them.
- **Tests.** `TrafficRun` steps each entity alone at every sample, and compares the sums and the tallies; `check_grouped_step` and `HaloRound` compare the sums.
  `VehicleProperties.JammedLoopsOfLongStreetsEmpty` failed in 5 of its 8 seeds without the fix. None of the existing scenarios did: their streets are
  shorter than the range, or have no crosswalk. `RoadQueues.ACycleLeadsThroughTheEntryOfALaneWithoutABlockedHead` tests the search.
