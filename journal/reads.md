# Reads under load, and a flat coordinator

## Problem

Twenty clients that each read a 100 m box per second must get a p99 of 200 ms, and slow the run by under 5%. The first
measurement, on four 8-core machines with 5 M agents, gave 356 to 490 ms. From a directory, one such read took 0.8 s of CPU.

The floor is the decoding. The fullest box holds 78,000 agents, its regions about 110,000, and each has 64 deltas on
average: 7 M entity-ticks, or 56 ms at 8 ns. Halving the snapshot interval would exceed 0.75 stored bytes per agent-step.

## Changes

p99 of HTTP reads around a random agent, on four 8-core machines. Each row had other machines unless it says so, and the
machines differ by more than some of the changes.

| Change | Effect |
| --- | --- |
| None | 482 ms |
| Open a segment once per read, not twice per frame; skip the bytes between distant records; keep layouts encoded | 59% of a directory read's CPU had been in the kernel. With the next row, a box of 60,000 agents takes 57 ms of CPU, half of it to start the process |
| Decode on 8 threads per node; expand motion codes in a vectorized pass; radix sort; 32 small reads at once instead of 4 | 234 ms. `apply_delta` 12.9 to 8.4 ns, on a machine whose load varied |
| Send the result to the coordinator as a snapshot, 11 instead of 40 bytes per agent | Not isolated. On an idle cluster a 3 MB box had taken 45 to 120 ms, and a box of one region 10 ms. Regions doubled in size meanwhile: 283 ms |
| Small boxes on their own threads, at normal priority (same machines) | 283 to 197 ms; in the arena 481 to 288 ms, but the slowdown there rose from 5% to 10% |

## Wrong guesses and failures

- **Decoding would dominate.** System calls did in a directory, and the network did between machines.
- **Low priority would be free.** A thread at nice 10 gets a tenth of a busy core, so one region of 16,000 agents can take
  over 100 ms, and the read waits for its last region.
- **Reading chains in parallel groups would shorten a fork's first tick**, whose serial read takes 45 ms. It went from
  0.45 to 0.49 s and took 12% more CPU; removed.
- **Not built:** Huffman tables that are not rebuilt per block; a fork that continues its parent's chains instead of writing snapshots.

A fork's first tick took 0.33 to 0.47 s on 32 cores at 1d885fd, and 0.45 to 0.62 s at da7144d. Between them regions doubled
and threads began to share allocator arenas; the cause was not isolated.

## Second round: a cheaper read

Reads in the arena still missed both goals, with a p99 of 222 to 338 ms and a slowdown of 8 to 10%. Decoding was nearly all of
their cost, and `throng read` added a process start. The times below are processor times on a machine with a load average of 30,
about twice those of an idle one; old and new ran at once. The city has 1.1 M agents, of which 1 M surge.

| Change | Effect by itself |
| --- | --- |
| A bitmap of changed velocities, and a chain applied in one pass ([delta-format.md](delta-format.md)) | A delta, per entity: 8.5 to 4.4 ns |
| Snapshots as byte planes | Decoding, per entity: 110 to 43 ns. A read does it for each chain, and again for the answer to the coordinator |
| A snapshot every 80 ticks instead of 128 | 40 deltas per chain instead of 64, for 0.05 stored bytes per agent-step |
| These three together | A mean chain, per entity, from the rows above: 650 to 220 ns |
| The regions of a read alternate between owner and replica | Not isolated. It halves each node's part |
| GeographicLib instead of PROJ, which loaded 32 more shared libraries | Process start: 33 to 26 ms |
| `throng read` fetches the catalog without its shapes | Not isolated. The catalog of the 5 M city has 0.9 MB |

Tried or considered, and not kept:

- **Sending the answer to `throng read` as a snapshot,** a third of the bytes. The client fell from 48 to 42 ms, and the
  coordinator rose from 11 to 18 ms.
- **Decoding only the entities near the box.** A region's digest covers all its entities, so such a read could not be verified.
- **Not loading Highway's library,** whose static initializer calibrates a timer for a seventh of the process start. It would take
  a dispatch of our own.

## Memory over 36,000 ticks

With 360,000 agents, time per tick, the nodes and the open files were flat, but the leading coordinator grew from 30 to 129 MB.
It held each summary twice: decoded, and as a frame for new history holders.

Summaries and layouts now stay encoded, in chunks of 256 KiB that move to unlinked, mapped files. An index of about 200 bytes per
tick remained in the heap. The first version trusted those files, and a flipped bit there reached clients as a wrong digest; each
range now has a checksum.

One run of the benchmark at da7144d ended after 15 minutes because a process had died; its logs were not kept. New pedestrian rules had
raised the halls' population by half, which would have needed about all of the 23 GB that were free, so a full disk is the
likely cause. Two later runs, of 145,000 and 5,700 agents, finished with the reference's digests.

The second round removed the indices that had an entry per tick or per batch:

| Index | Before | Now |
| --- | --- | --- |
| Coordinator: summaries, layouts, commit marks and batches | 20 to 64 bytes each | Pages of 128 entries in the same temporary files; 16 bytes per page in the heap |
| Coordinator and node: history batches by checksum | 40 and 80 bytes per batch, and 8 in each inventory | Intervals of (generation, sequence), one per generation or gap |
| Node: the offset of each frame | 24 bytes per frame, and several frames per tick | 28 bytes per 32 ticks. A read scans the frame prefixes of that part of the segment |

With 4,500 agents on a loaded machine, from tick 3,000 to 33,000, the anonymous memory of the leading coordinator went from 3.1 to
5.4 MB before the change, and stayed between 3.1 and 3.8 MB after it. The four nodes went from 39 to 55 MB before, and from 43 to 45 MB after.

One range of offsets per block of ticks would have been too simple: a repair appends old ticks among new ones, so a range could
span a whole segment. A range therefore ends after 512 frames. Batches are now identified as records are, by a generation that is assumed to
have one writer. The checksums had not protected against a second writer either, since batches were merged by key.

The change also exposed a difference between the two places that assembled a history. A coordinator ignored a batch whose
predecessor was missing, and a reader of the directories did not, so it could have paired a tick with an older layout. The rule is now in `History`.

**I had watched only anonymous memory.** In the final benchmark, the proportional set size of the coordinators still rose by 11 MB. A
smaller run showed the growth in the leader's mapped file pages, at 140 bytes per tick, probably those that it reads for the standbys.
The kernel can reclaim them. Releasing them with `madvise`, or reading the files with `pread`, was not built.

## Result of the second round

Over HTTP, the p99 in the arena fell from 288 to 134 ms on four machines, and from 222-338 to 73-95 ms on one. The city stores 0.68
bytes per agent-step over 3,000 ticks. `throng read` still missed on four machines, with 235 and 314 ms. Its processes took 57 ms of
processor time each and shared 4 cores with the coordinator and etcd; on the finished run, the longest of 60 such reads took 144 ms.
What lengthens the tail during a run was not isolated.

At 0f242b5, `view` showed the 5 M city's first picture after 2.5 to 3.4 s and another tick after 0.2 s, with software rendering. It has not been timed on that city since.
