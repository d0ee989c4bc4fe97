# Recomputing thinned ticks

## Problem

A whole evacuation of millions needs retention, and retention refused 98 to 99.5% of the ticks to `read`, `export`, `fork` and the viewer.

## Reads

| Option | Verdict |
| --- | --- |
| Step only the cone around the requested box | Thinning removes the regions' digests, so nothing could check the result. With vehicles, the cone of 199 ticks is also kilometres wide |
| Refill the ticks on a node, and read them as stored ones | A read would write, and thinning would race with it. One node steps the whole world anyway |
| Always on the client | An HTTP client that is not `throng` gets nothing, and each command downloads the world |
| The reference simulation in the process that serves the read; the client takes over when the leader refuses | Chosen. One function serves directories, the leader and URLs, and each read also compares the cluster with another partition |

The leader's limits are those of its memory (2 million entities, as for a refill) and of about 20 s. Such reads have their own queue, or 32 of them
would occupy every turn of the small reads.

Tick 199 of the metro of 5 M is 99 steps of 490,000 entities. At a load of 100, the leader answered in 7.9 s, and again in 0.08 s. Its peak memory was
426 MB, against 220 MB of a standby, and small reads meanwhile took 8 ms in the median and at most 27. Confined to one core it refused, and
`throng read` took 9.5 s and 445 MB, with the same output.

The cost is that of the whole world, however small the box. At the peak of the metro of 30 M that is 15 million agents for up to 199 ticks: an estimated
1,000 CPU s, so half a minute on 32 cores. Seconds at that size need all nodes. A fork with no event that ends at the tick would do it, once a
fork no longer copies its parent's history.

## Forks

| Option | Verdict |
| --- | --- |
| Share only up to the retained tick, and store the expected digest in the spec and the manifest | The spec is written once, before the fork is listed, and the parent can thin the tick in between |
| Copy the history up to the tick, and let recovery find the records missing | Committed ticks would lack their copies, which blocks drains while the fork is queued |
| Copy the history up to the tick, and round the fork's thinned count up to the next retained tick | Chosen. No format changes. The first generation starts at the retained tick, and every recomputed tick is already compared with its stored summary |

The count cannot be the fork's tick plus one: the records after it are deltas whose snapshot thinning may remove. So a fork that ends within
that interval has a thinned last tick, and `report` recomputes it to list the trapped agents.

## Disk space

The estimate assumed that every agent stays for the scenario's `duration`: 23.5 GB for the metro of 100,000 with `--retain-ticks 1000`, which
stored 1.14 GB. A warning at every start warns of nothing. Its snapshots took 14.8 bytes per agent with their density, above the 13 of the "upper" estimate.
The time that agents take is unknown before the run, so the estimate now also assumes 30 minutes (1.6 GB for that run), and a waiting command
extrapolates the fall of the free space to the expected end.

The expected end extrapolates the rate of the last tenth of the run. For the metro of 4,000 with `park-1` closed, which ends at tick 181,250, it
was 55,000 to 65,000 while the shelters worked, and within 3% from tick 53,000 on. It cannot see that one queue will outlast the others.
