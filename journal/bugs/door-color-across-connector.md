# A door behind a short, steep connector neither counted nor limited

- **Found by** the clients tester (a model), as a lead: about 34 door counts were outside bounds from the drawn lines. A recount from exported ticks, with
  the fitted lines, matched 746 of 748 doors exactly, and the two plans that the tester named. It left out 220 doors within 0.5 m of an exit. The other two
  counted 55 of 206 and 37 of 53 crossings.
- **Cause.** A pedestrian remembers permits and crossings by a segment's color. Segments on levels at least 1.5 m apart could share one, even at the two ends
  of one connector. Within about 1.2 m in the plan, the second took the permit and the crossing of the first for its own.
- **Fix.** Segments that act on the same connector get different colors.
- **Test.** `ConnectorSlope.DoorsAtBothEndsOfASteepConnectorCountAndLimit`.
