# K13: thousands of tiny regions beside a fast road step slowly (open)

- **Found by:** a reviewer (a model), in the [independent check](../independent-check.md) before release 6e5e9a0.
- **How it showed:** Such a run stepped at a few ticks per second.
- **Cause:** Regions within a vehicle's range of each other are linked in pairs, which is quadratic in their number.
- **Fix:** None was tried. It costs time and changes no result.
- **Test:** `KnownIssueTest.TheLinksBetweenRegionsBesideRoadsGrowLinearly`: with an eighth of the split threshold, a region has 5.1 times the links.
