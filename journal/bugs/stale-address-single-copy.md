# A stale host name let ticks commit with one copy

- **Found by:** a tester (a model).
- **How it showed:** A replica's name resolved to another node, or to the owner itself. The run committed, and the replica had none of its records.
- **Cause:** A response was matched to its call by number alone, so any node could acknowledge a copy.
- **Fix:** Each message names the address to which it was sent. A node resets a stream for another address, which the sender treats as a dead link;
  its next connection resolves the name again. A request to store records, history or a manifest also names the node's ID, because a node may take
  over another's address.
- **Cost:** The length of an address in each message.
- **Test:** `StaleAddressTest`, and the fault `resolve_stale_address` of the seeds.
