# A coordinator accepted history that was corrupted in transit

- **Found by:** a reviewer (a model), with the message fuzzer.
- **How it showed:** In the simulator, one flipped bit in a response gave a committed tick another digest after a change of leader. It was not seen on
  a real network, where it must also pass TCP's checksum, and TLS excludes it.
- **Cause:** History batches have checksums on their way to a node and on its disk. They had none from a node to a new leader, or from the leader to a
  standby.
- **Fix:** Both responses carry a checksum of their batches. A mismatch counts as a failed call, which is repeated.
- **Test:** `MessageFuzzTest.HistoryBatchesThatAreCorruptedInTransitAreRefused`.
