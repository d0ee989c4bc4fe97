# A record stayed on one host after all faults had ended

- **Found by:** the simulator, with the unseen seeds 905919 and 910244 on release ea1c0f74.
- **How it showed:** A retained snapshot of a thinned run was on one host. Each audit planned its transfer, each transfer succeeded, and the next scrub or audit found it missing again.
- **Cause:** Both seeds show [the separation of a retained snapshot from its marker](repair-splits-retained-frame.md). A dump of the disks showed a source with a damaged and an intact frame of the record, and targets
  with up to eight repair frames of only the marker and the density. Thinning had removed each snapshot.
- **Fix and tests:** Those of that entry. Later changes shift both seeds' events, so the proof is on ea1c0f74 itself: with only the new `RecordStores::copy_frames`, both seeds pass.
  With only the fix of that entry's second fault, both still fail.
- **Wrong guess:** That the incremental audits had only hidden the cause.
- **Cost:** None. The seeds were not reproduced on real processes.
