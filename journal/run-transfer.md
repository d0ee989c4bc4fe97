# Download and upload

**Problem.** A result lived only as long as its cluster. `fork URL --output` could not keep it, and nothing could list a run directory on a cluster.

**Decision.** Both commands are one algorithm, `transfer_run`, with two targets. It writes the copy as if one new generation had computed it: for each window of
up to 2,000 ticks first the records, each region starting with a snapshot, and then the history with its commit. So a partial copy is a valid run with
fewer ticks, and continuing needs only its committed count. On a cluster the usual promises hold at each step, and audits, repair and forks need no special case.

| Option | Why not |
| --- | --- |
| Copy the nodes' segment files | It copies both copies, dead generations and all ticks of the ancestors, and the history records carry a tag that a run directory lacks. It does not serve an upload |
| Copy frames with their generations | A chain can reach back into ticks whose summaries name a later generation, and a refilled delta does not continue an original record. A client's generation numbers would also raise the cluster's counter |
| One request per chain | Snapshots are staggered, so nearly every region and 80 ticks would be a request |
| Upload by computing the run again | It fails for another model version, which is when a kept result matters most |
| Store an upload's records before the run is listed | The nodes would report an unlisted run, which blocks drains |
| Keep the run's ID in an upload | A deleted ID is never used again |

The snapshots that each window adds are 4% more than the periodic ones. The leader checks an upload's sums as it checks those of nodes, but does not decode the
records: the client's reader has. As with a forged world file, a user who forges consistent records can harm the processes that fork them.

**A bug that the independent check found.** The first version marked a retained frame once, where a node marks each region. Repair copies single regions, so its copies
lacked the marker and were thinned. The audit of the frames now requires a marker per region.

**Downloads during a recomputation.** A recomputation gives lost ticks a new generation and layout. A download that had read the old layout then asked for regions that no longer existed, which is
bad input. `transfer_run` now reports that as unavailable, and the download repeats its last window in a new generation, as a repeated command does, for up to 120 s without progress.
