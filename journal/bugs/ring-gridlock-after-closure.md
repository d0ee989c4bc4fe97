# A one-way ring that fills during a closure can stay locked (fixed)

**Fixed** by [parking and the detection of blocked cycles](../vehicle-driving.md), which do not depend on how the ring became full.

- **Found by** a fixer (a model), with random doors on the overloaded rings of `make_ring_scenario`.
- **Symptom.** With one to five doors that close and reopen four times each, no vehicle of 1 of 1,411 rings moves again after the last opening. In a0674b6 it was 5 of 1,421.
- **Probable cause.** A vehicle that enters a strongly connected component leaves one slot free. A closed door breaks the cycle, so the rule does not apply, and the ring is full when it reopens.
- **Not tried.** Applying that rule to the components of the open network, which would change the results of all runs with closures.
- **Test.** `ARingThatFillsBehindClosedDoorsEmptiesAfterTheyOpen`.
