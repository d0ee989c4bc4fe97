# K24: opposed streams deadlock in 0.4 m (open)

- **Found by** the developers; the planner tester (a model) wrote a case.
- **Cause.** In that case the whole level is 0.4 m wide. The first visitor of the zone has 14 bodies between it and the exit, who must visit the zone
  before they may leave. Discs of 0.3 m cannot change their order there, so no rule that keeps bodies apart and visits every zone empties it.
- **Attempt.** With a room at the mouth, the same case empties in 8 to 13 minutes, and 100 against 100 cross 40 m between two rooms in 7 to 9
  (16 runs each, 0.4 and 0.5 m wide). So the rules resolve what has a solution, and were not changed. A fix needs bodies that turn sideways.
- **Tests.** `SingleFile.OpposedStreamsPassInARoomAtTheMouth` and `KnownIssueTest.OpposedStreamsPassWhereNoTwoBodiesFit`.
