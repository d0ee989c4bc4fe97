# Two refills of one region wrote chains that do not combine

- **Found by:** an independent test, in which new runs preempted the recomputation of lost ticks.
- **How it showed:** "cannot refill run ...: decoded region ... does not have its recorded digest", without any damage. A generation then recomputed the ticks.
- **Cause:** A delta depends on the order of the entities, which depends on the tick of its chain's snapshot. Stores and repair combine the records of all refills,
  and assume that they are equal. A refill stored ticks 1081 to 1120 of a region. A preempted generation replaced ticks 1081 to 1102 in the history, so the next
  refill of that block wrote its snapshot at tick 1103. The two chains' deltas differed in every later tick, and one node had the second snapshot with the first deltas.
- **Effect:** No wrong answer, because each read checks the digest. But inventories and scrubs do not decode, so an undecodable record counted as a copy.
  With such a combination on every holder, the ticks would have stayed unreadable. The test below shows it for one store; no cluster was seen in that state.
- **Fix:** The planner refuses a block in which a lost region's chain would start directly after a tick of a later generation. Only those starts can differ between
  refills. A generation recomputes the ticks instead, under a new number. The format is unchanged.
- **Cost:** In a running run, such a block fails each round of refills that includes it, so lost ticks can stay unreadable until the run's last tick.
  That takes a second loss, in the block in which an earlier recomputation stopped.
- **Rejected:** Refills of only snapshots are about 15 times as large. Deltas that apply to the entities in the order of their IDs would combine with any chain and need no
  refusal, but are a new format, which nodes of an earlier release cannot read.
- **Limit:** Chains that an earlier release has already combined are not detected.
- **Test:** `RefillChainTest.ListedRecordsDecodeAfterALaterGenerationReplacesTheStartOfTheirChain`. `RefillChainKnownIssueTest` shows the cost and the limit.
