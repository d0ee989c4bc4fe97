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
- **Open:** Opposed streams can deadlock where bodies that touch in the plan are over 3 m apart in height: 14 of 16 runs on two ramps that rise 10 m over 0.1
  and 0.3 m. Such bodies are beyond the interaction range, overlap, and block each other once in range. None of the 459 other random steep connectors did.
  `KnownIssueTest.OpposedStreamsPassOnANearlyVerticalConnector` shows it. A greater range would exceed the ghost range, and ignoring overlapped bodies would let
  them reach a level so. What is left to try is refusing two-way connectors of that shape, which also refuses plans that use them one way.
