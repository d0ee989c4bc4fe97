# The simulator's checks had become weaker

- **Found by:** the reviewer (a model).
- **How it showed:** After one loss of metadata, a seed no longer checked that counts never fall, that confirmed runs stay listed, or a fork's shared
  ticks. Any refusal of a fork or a deletion passed, and any disk damage let the client upload its worlds again.
- **Cause:** Each exception was wider than the fault that needed it.
- **Fix:** A count may fall, and a run be unlisted, only at the loss itself; afterwards only unconfirmed statuses are exempt. Shared ticks are checked
  after it too. A fork may be refused only if its parent is thinned or deleted, or both metadata and disks were lost. The files of every deleted run
  must go, and a world is uploaded again only if no node has an intact copy.
- **Test:** `SeedRangeTest`.
