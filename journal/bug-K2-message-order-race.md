# A race of message order in an unreleased build

- **Found by:** a test of that build.
- **How it showed:** One test failed at random. Neither its log nor the commit that fixed it is available.
- **Cause:** Unknown. That build had further messages between nodes, for a recovery that this version lacks.
- **Fix:** None; not reproduced. This version keeps entities and tables that overtake a `Start`, and sends a `Start` only to prepared nodes. [Late
  messages](bug-H1-late-messages.md) were a race of this kind.
- **Test:** The simulator reorders messages of different streams, and no run hung in over 5,000 seeds.
