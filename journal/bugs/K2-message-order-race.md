# A race of message order in an unreleased build

- **Found by:** the scaling runs of that build on 400 machines.
- **How it showed:** Nodes "waited too long for a peer" without a fault, with commit gaps of 1.7 and 3.5 s in two of three runs.
- **Cause:** `Shard::wait_for_progress` can return a tick's message before that of the previous tick, if the workers encode both during its loop. That
  build's receiver, written for a recovery that this version lacks, dropped every message that was not the next of its peer.
- **Fix:** None is needed. This version's receiver keeps each message with its tick, and decodes a peer's messages in the order of their ticks,
  whatever the order of their arrival.
- **Test:** `OpenTicksTest.KeepAMessageThatOvertakesThatOfThePreviousTick`.
