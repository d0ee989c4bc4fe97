# D13: a coordinator of eac698f misread the upgraded state

- **Found by:** the operations tester (a model).
- **How it showed:** Started beside an upgraded cluster, it deposed the leader and confirmed a status without runs. After `cluster recover` under that release and a second upgrade, each run was listed twice.
- **Cause:** That release parses the key `state` as a cluster without runs, so it took itself for fitter than a leader that lacked the running run's model. It keeps the `list_checksum`, and `StateLayout::decode_state`
  appended the runs of the other keys to the recovered ones.
- **Fix:** The leader's fitness is in a new field, and the earlier fields describe a leader that no standby surpasses. If an earlier release has overwritten them, its leader counts as one without hosts, and an upgraded standby deposes it.
  Entries in `state` are merged with those of the other keys: a deletion and an end prevail, and so do the higher counts.
- **Rejected:** A value that earlier releases cannot parse. They would never lead, but the return to one is the only way to finish a run of its model version.
- **Cost:** A standby of ea1c0f74 no longer takes over for a run of its model version; the upgraded coordinators must be stopped first. It could read none of the upgraded nodes anyway.
- **Limit:** A released program cannot be changed. If the upgraded leader fails, a standby of eac698f can win the election, and denies all runs for 5 s, or until an upgraded coordinator runs.
- **Tests:** `EarlierCoordinatorTest`.
