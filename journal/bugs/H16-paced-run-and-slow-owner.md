# A paced run kept all nodes, and the slow owner of a small run stayed

- **Found by:** the scheduler tester (a model).
- **How it showed:** A short job had no tick after 60 s beside a run with `--rate 0.01`. An owner with round trips of 0.5 s kept its region beside
  four idle hosts.
- **Cause:** A node leaves a run only with a committed tick, which waited for the pace. Slow nodes were sought only among four or more hosts with
  regions.
- **Fix:** A tick that releases a node does not wait for the pace. Idle nodes serve for comparison, from a round trip of 200 ms.
- **Test:** `NodeHandoverTest.ASlowlyPacedRunReleasesNodesWithoutWaitingForItsPace` and `SlowNodeTest.TheSlowOwnerOfASingleRegionLeaves`.
