# A large run of an earlier release had 22 persons/m² on a stair

- **Found by:** the clients tester (a model).
- **How it showed:** `report` of a run of 6e5e9a0 with cells of 4 m gave a peak of 22. That release reports 5.25, and a new run has 5.08.
- **Cause:** A regression of [coarse-cells](coarse-cells.md). Those records count the upper half of a stair with the upper floor, but the stair's area
  belongs to the lower layer. So 44 people were divided by a sliver of the landing, whose minimum had fallen from 8 to 2 m².
- **First fix:** Such a floor got at least half the cell. A review tester (a model) found that this hid jams in cells of 8 m: one plan had no congestion,
  where a new run has 7,040 person-seconds. It also lowered the peak of a new run in `compare` with an earlier one.
- **Fix:** A floor's area includes exactly those parts of a connector whose people the record counts with it. Of 80 random plans, the earlier run has
  under half the congestion of a new one in 3, instead of 15; the highest peak stays 6.28. Reports of the new runs are unchanged.
- **Tests:** `DensitySummary.AnEarlierRecordDoesNotAssignTheUpperHalfOfAStairToASliverOfItsLanding`, `ALandingOfAnEarlierRecordIncludesItsHalfOfTheStair`
  and `ALandingExcludesAStairWhoseCountHasTheConnectorFlag`.
