# F9: a calm queue at a limited exit was denser than documented (mostly fixed)

- **Found by** the evacuation tester (a model).
- **Symptom.** Such a queue should peak at 4 to 5 persons/m². The tester saw 7 to 10 in generated metros, which reads as a crush, and sources that such a queue blocked for hours.
- **Causes.** Plots of the queues showed three. Only the front weight stopped a calm pedestrian, and walls lower it, so those along a wall or in the gate pressed on. The calm state did not spread
  round the jambs, where headings differ by over 44 degrees. And one who stood behind somebody with another heading counted as stalled, and pushed.
- **Fix.** A calm pedestrian keeps 0.3 m more headway, and counts as queued behind anybody. The state passes a bend between people with the same next passage, and loses a level there.

| Rules | Peak of the metro of 20,000 within 3,000 s |
| --- | --- |
| Before | 6.56 |
| The gap and the bends, but stalling as before | 5.42 |
| The gap and no stalling, but no bends | 5.62 |
| All three, two seeds | 5.00 and 5.01 |

- **Failed attempts.** The gap alone cost high limits their flow: 10 of 250 divided openings passed under 95%, against 1 before. Exempting the holders of grants, and a steeper rise beyond the gap, restored it.
  Factors of 2 and 4 gave peaks of up to 5.5. Several tests of flows fail for 1 to 2% of their seeds with any rules; of the equivalent factors from 1.1 to 1.4, those of 1.2, 1.3 and 1.4 pass their fixed seeds.
  Exempting those who have just crossed a door let a door that only counts change positions. Bends between people with different passages delayed passers-by.
- **Cost.** A few vector operations per block.
- **Tests.** `test_queue_with_the_default_seed_and_start_keeps_the_documented_density` is the original case. `test_queue_at_an_oblique_limited_gate_keeps_the_documented_density` has six seeds and staggered starts.

## What remains

- A crowd that arrives at once jams the gate before the calm state has spread, and reaches 5.1 to 5.5 in a cell that a wall cuts, after about 10 s:
  `test_crowd_that_arrives_at_once_never_exceeds_the_documented_density`, expected to fail.
- A queue that covers an origin still delays its births, by minutes: `KnownIssueTest.ResidentsWhoseOriginsAQueueCoversAreBornWithinAMinute`. Making the queue step aside was not tried, since each birth would compress it.
