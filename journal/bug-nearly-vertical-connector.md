# A nearly vertical connector stalled pedestrians without a message

- **Found by:** the model tester (a model).
- **How it showed:** People stood at the edge of the connector until the run ended as `stalled`.
- **Cause:** A step that climbs over 0.5 m is refused, since the partition relies on that bound. On a steep connector even the first step from rest
  did. On a steep ramp or escalator, the horizontal step of a slow walker also rounded to 0 mm.
- **Fix:** The compiler refuses a slope on which the first step of the fastest pedestrian would climb more. It measures the slope a radius from the
  sides, so the inner corner of a winder does not count. The cosine of a slope is at least 0.2.
- **Test:** `ConnectorSlope.*`.
- **Rejected:** Shortening the step would let people climb a storey in under a second, which hides a drawing error.
