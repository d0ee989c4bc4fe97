# Splitting ways changes the exits of an extract without usable bounds (open)

- **Found by:** the second clients' tester (a model).
- **How it showed:** With each way split in two, an extract of Hamburg's harbour had 15 exits instead of 24.
- **Cause:** `measure_outline` takes the outline from the innermost point of each way, so that a long way that leaves the extract does not move it. The outer half of a split way
  starts far out, and does move it. The dead ends behind it are then no longer on the outline. This comes from reading the code and from the test below; the split extract was not examined.
- **Wrong guess:** That the splitting makes `clip_to_bounds` ignore the bounds. It ignores them in the original too, where 207 of 327 ways lie outside.
- **Fix:** None was tried. The outline could be measured on chains of ways between junctions.
- **Test:** `OsmBoundaryKnownIssueTest.SplittingAWayDoesNotChangeTheExitsOfAnExtractWithoutBounds` gets 14 exits instead of 18, and is expected to fail.
