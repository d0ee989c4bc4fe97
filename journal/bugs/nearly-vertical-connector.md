# A nearly vertical connector stalled pedestrians without a message

- **Found by:** the model tester (a model).
- **How it showed:** People stood at the edge of the connector until the run ended as `stalled`.
- **Cause:** A step that climbed over 0.5 m was refused, since the partition relies on that bound. On a steep connector even the first step from rest
  did. On a steep ramp or escalator, the horizontal step of a slow walker also rounded to 0 mm.
- **Fix:** Such a step is halved until it fits. The compiler warns above a slope of 5 in 1, and refuses one on which no step fits. It measures the
  slope a radius from the sides, so the inner corner of a winder does not count. The cosine of a slope is at least 0.2.
- **Test:** `ConnectorSlope.*`.
- **Failed attempt:** Refusing every slope on which the fastest pedestrian could stall also refused plans that both releases evacuated.
- **Limited doors:** The second model tester (a model) showed that a `flow_limit` at the far end still stalled everybody. A body waited one radius before
  the line. On a slope of over about 4 in 1 that is more than 1.2 m below it, beyond the range of permits, which the ghost range bounds. A limit now holds
  only the centre of a body that is over 0.7 m below or above it, so the body walks into range.
  `ConnectorSlope.ALimitedDoorAtTheEndOfANearlyVerticalConnectorIsPassed` shows it.
- **Open:** Bodies that touch in the plan can be over 3 m apart in height, and so beyond the interaction range. They overlap, and opposed streams form a chain of wedged
  pairs along the slope. Of 1,000 random connectors that rise 3 to 12 m over 0.1 to 1.2 m, 282 had an overlap (slopes from 8 in 1) and 21 a deadlock (from 24 in 1).
  `KnownIssueTest.BodiesDoNotOverlapOnANearlyVerticalConnector` and `OpposedStreamsPassOnANearlyVerticalConnector` show them.
- **Failed attempts at that:** Letting every dominant walker without priority retreat left 10 deadlocks, and slowed 397 runs by over 20%. Applying the retreat of
  single file along the slope left 8 or 9, of which 1 or 2 were new, and over 250 overlaps; it slowed 24 to 30 runs. Neither was kept.
- **No refusal fits:** Of the 756 runs with opposed streams and that shape, 474 are right, as are 21 of the 179 with a slope from 24 in 1.
- **What a fix needs:** A vertical range that grows with the slope. The partition, the replay and the refill all rely on the constant 3 m. Ignoring overlapped bodies
  would let them reach a level so.
