# K24: opposed streams deadlock in single file, or are slow (partly fixed)

- **Found by** the developers; the planner tester (a model) wrote a case.
- **Cause.** In that case the whole level is 0.4 m wide. The first visitor of the zone has 14 bodies between it and the exit, who must visit the zone
  before they may leave. Discs of 0.3 m cannot change their order there, so no rule that keeps bodies apart and visits every zone empties it.
- **Attempt.** With a room at the mouth, the same case empties in 8 to 13 minutes, and 100 against 100 cross 40 m between two rooms in 7 to 9
  (16 runs each, 0.4 and 0.5 m wide). A fix needs bodies that turn sideways. Walking through the blocking body after a timeout empties it, but breaks
  the promise that bodies never overlap, so it was not adopted.
- **Fixed: long passages.** The priority turned every 102 s, before a stream had backed out. Two people who met in 300 m ended as `stalled`, and 50
  against 50 in 200 m had not cleared after 3,000 s in two of four runs. In single file it now lasts 410 s, and they need 585 and about 630 s.
  500 m clear too; 1,000 m mostly do not.
- **Fixed: crowded mouths.** Those who waited stood so near the mouth that they slowed those who came out. They now keep more distance where the two
  cannot pass. Means of eight seeds: 100 against 100 in 40 m take 364 s for 465 s, and six offices of 30 along a single file 1,309 s for 2,514 s.
- **Failed attempts.** The greater distance at every narrow passage slowed two-way doors by 12 to 27%. The long period for wedged pairs too left one of
  60 bent dead ends occupied after 900 s. Exempting pairs that had stalled for only 2 s brought the long deadlocks back.
- **Cost.** The kernel now always stores the slots of its candidates. A first version read stale ones, and depended on the partition.
- **Tests.** `Passages.OneStreamBacksOutOfALongSingleFile`, `Passages.AWaitingCrowdKeepsTheMouthOfASingleFileClear`,
  `SingleFile.OpposedStreamsPassInARoomAtTheMouth` and `KnownIssueTest.OpposedStreamsPassWhereNoTwoBodiesFit`.
- **Left to try.** Nothing with rigid discs. A longer period for 1,000 m would worsen P2.
