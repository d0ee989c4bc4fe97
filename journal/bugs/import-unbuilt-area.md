# The import made unbuilt squares and platforms walkable

- **Found by:** the clients tester (a model).
- **How it showed:** Everybody crossed a square with `highway=construction` and `place=square`, without a note in the summary.
- **Cause:** Only ways were checked for `construction` and `proposed`, and only in `highway`.
- **Fix:** Areas and platforms are checked too, and are left out with a note. A street along a proposed railway stays open.
- **Test:** `OsmClosuresTest.UnbuiltSquaresAndPlatformsAreLeftOut`.
