# Repair separated a retained snapshot from its marker

- **Found by:** the simulator, with seed 453, once [an attempted fix for two cluster IDs](two-cluster-ids.md) had shifted its events.
- **How it showed:** With retention, a region of a thinned run stayed on one host. Each scrub reported the record as damaged, each repair succeeded, and the next audit found nothing missing.
- **Cause:** The source had several partly damaged copies of the record. `copy_frames` sent each kind of record once, in the frame in which it had found it: the `kRetained` marker and the density
  in one frame, and the snapshot in another. A marker protects only its own frame, so the target appended the snapshot to a segment that thinning removed 40 ms later.
  The target then listed its damaged copy again. A density could be lost in the same way.
- **Wrong guess:** The incremental audits, which were new. Every audit after the faults had ended covered all ticks.
- **Fix:** `copy_frames` sends all records of a region and tick in one frame. That also reunites those that earlier releases have separated.
- **A second fault:** A region counted as whole if every kind of record that a directory lists verified. Once a snapshot had a frame of its own and that frame's directory was damaged,
  the marker and the density sufficed, so no scrub noticed. A whole region now needs a state record.
- **Test:** `RecordStoresTest` and `DiskFaultTest.RetainedTicksAreRepairedFromANodeWithADamagedAndAnIntactCopy`. The fix shifts the seed's events, so the seed proves nothing.
