# An extract without bounds got the whole head count of a larger district

- **Found by:** the clients tester (a model).
- **How it showed:** A district of 25,000, of which 4% lay in the extract, gave 25,000 agents without a note. With bounds it gave 1,000.
- **Cause:** Only the bounds reduced a count. They may be absent, ignored, or the box of a polygon.
- **Fix:** Unless the extract was cut at its bounds, the convex hull of the walkable area delimits it: 973 agents, and a note. An area that reaches at most
  200 m beyond the hull stays whole and is named, since buildings line the outermost ways and people draw generous outlines around small maps.
- **Rejected:** The outline that the exits use (the furthest line that a whole way lies beyond) collapses along the diagonals of a grid of long ways. A buffer
  around the ways would take the people of rural areas, who live beside them. The hull in true bounds would take those of a village with its fields.
- **Cost:** A district that reaches over 200 m into the sea or into country without ways loses that share, with a note. Porto Alegre's census, as hexagons, loses 8 of
  812,935 people.
- **Open:** The bays of a concave extract, and the gaps between long ways that overrun the cut, count as covered: the map does not tell them from open country. The summary gives the
  size of the hull. `OsmPopulationKnownIssueTest` shows it.
- **Test:** `OsmPopulationTest.AreaIsReducedToAnExtractWithoutUsableBounds` and `AreaKeepsItsCountInsideTrueBoundsOrNearTheWays`.
