# A large run of an earlier release had 22 persons/m² on a stair

- **Found by:** the clients tester (a model).
- **How it showed:** `report` of a run of 6e5e9a0 with cells of 4 m gave a peak of 22. That release reports 5.25, and a new run has 5.08.
- **Cause:** A regression of [coarse-cells](bug-coarse-cells.md). Those records count the upper half of a stair with the upper floor, but the stair's area
  belongs to the lower layer. So 44 people were divided by a sliver of the landing, whose minimum had fallen from 8 to 2 m².
- **Fix:** Without surface cells, a floor has at least half the cell again if a connector of another layer spans it. The peak is now 5.67. Cells of 2 m,
  and narrow passages without such a connector, keep their figures.
- **Test:** `DensitySummary.AnEarlierRecordDoesNotAssignTheUpperHalfOfAStairToASliverOfItsLanding`.
