# Commands on long runs, and comparing large ones

Figures are processor seconds and peak memory on a loaded 32-core machine, one sample each unless stated. The new ones are from
a build with less optimization outside the step. The run has one source and 864,000 ticks; the short run has 2,000.

## Long runs

**Problem.** Every command read and indexed the whole history, and scanned the prefix of every state frame with one system call each.

| `throng run` directory | Short run | Long, before | Long, now |
| --- | --- | --- | --- |
| `read` | 0.03 s, 19 MB | 2.3 s, 203 MB | 0.03 s, 21 MB |
| `report` | 0.04 s, 19 MB | 10.4 s, 203 MB | 0.03 s, 23 MB |
| `fork` at tick 863,900 | 0.36 s, 26 MB | 13.1 s, 750 MB | 8.8 s, 936 MB |
| `fork` of a reference run | 0.04 s, 20 MB | 7.7 s, 965 MB | 1.7 s, 32 MB |

| Change | Own gain |
| --- | --- |
| An index of the segments' extents, and of the batch that holds each tick | `read`: 1.9 to 0.04 s |
| Reference runs write batches of at most 4,096 ticks, and a fork copies them one at a time, with one lookup per layout | its `fork`: the last row |
| Prefixes of small frames are read 64 KiB at a time | `report`, together with the index: 10.3 to 6.5 s |
| A task reads many small density samples | `report`: 6.5 to 3.5 s |
| The evacuation series and the density summary are cached | `report`: 3.5 to 0.03 s |

Making the linear passes faster could not reach the target of three times a short run: a pass over 62 MB of summaries and 86,400
density samples takes longer than that whatever it does with them. Bisecting the segments needs no index, but repairs and later
generations append old ticks, so a miss would have to fall back to the scan.

The cache moves work rather than removing it. `run` and `reference` fill it when they finish, which costs the 1.5 s of the index
and the 3.5 s of a report, within 122 s of wall time for this `run` and 12 s for this `reference`. A fork, a copy and a run of another
build fill it at their first read. The stored formats are unchanged, and a hash of the sources in each entry's key means that no
migration is ever needed. The modification times are in the key too, so that a segment that was changed in place is read again.

**Missed: `fork`.** A fork copies its parent's history, so that it stands alone, and its nodes index every record. The coordinator
writes the shared ticks as one batch, so reading such a fork decodes all of it (1.3 s, 600 MB). A fork in constant time needs a
history that refers to its parent's batches, which changes the stored format and recovery.

## Comparing

**Problem.** `compare` fetched both ticks at the first difference through the leader: 77 s at 30 million agents on 400 machines.

Stored digests of regions would not help: two runs have different regions, and closing exits changed 1.67 of 2 million agents in one
tick. But an equal agent has an equal position, so a region of A can be compared with just the regions of B that overlap it. The
leader names those and their holders; the node fetches them, and returns a count, a box and ten agents.

2 million agents on four local nodes, three alternating runs, with the same answer:

| | Wall | Leader | Nodes together | Client |
| --- | --- | --- | --- | --- |
| Through the leader | 1.81 to 1.85 s | 0.91 to 0.99 s | 0.77 to 0.91 s | 0.94 to 1.01 s |
| On the nodes | 0.67 to 0.74 s | 0.05 to 0.07 s | 1.55 to 1.65 s | 0.44 to 0.51 s |
| A run with itself, which locates nothing | 0.35 to 0.46 s | 0.05 s | 0.03 s | 0.38 to 0.46 s |

The nodes do twice the work, because they sort, but all at once. This was not measured on 400 machines.

## The first report of a whole evacuation

**Problem.** The first `compare` of Monaco with a fork took 34 s. Each density sample walked all cells that had ever been occupied, on one
thread, and clipped the connectors of its cells again. On a cluster, the leader decoded and sorted every sample, and sent 16 bytes per cell.

| Change | Effect |
| --- | --- |
| Rows of 64-column blocks with a bit mask, reduced in parallel for a batch of samples; a radix sort; cached connector groups | `report` of the metro of 100,000 without a cache: 8.6 to 4.7 CPU s, and 9.2 to 3.6 s at a load of 100, with equal output |
| A directory reads a sample's records with one call per owner, not one per 8 regions | Each call parsed the whole directory of the frame: a tenth of the remaining profile, and quadratic in the regions |
| The leader passes density records on undecoded, and omits the congestion tables from summaries | Not measured by itself |
| `fork` fills the cache when it ends, as `run` does | Moves the reduction out of the first `compare` |
| A fork of a URL resolves its events in the catalog | It no longer downloads the world: 1.19 GB for the metro of 30 M |

On the metro of 4,000 with 181,250 ticks, at a load of 100:

| Command | CPU s | Wall s |
| --- | --- | --- |
| `fork` of a thinned tick 1,533 ticks before the end, with its cache | 6.2 | 23 |
| First `compare` with that fork | 1.0 | 3.2 |
| `stats`; `report` | 1.0; 0.06 | 2.2; 0.7 |
| The viewer's first state; a thinned tick; the next one | | 1.3; 0.09; 0.01 |

`fork` remains the slowest. It reached its first new tick after 11 s, of which the nodes indexed the linked segments for 5 and the leader copied the
history for 5. Its profile is flat.

A fork does not reuse its parent's reduction. The sums could be subtracted, but the peaks cannot, so the parent would have to keep the whole
summary at several ticks: 0.5 GB each at 30 M. It would also do nothing for the usual variant, which differs from tick 0.
