# The import lost exits at the bounds

- **Found by:** the clients tester (a model).
- **Symptom:** Streets that leave the extract had no exit: on a side where a square overhangs, on the poleward edge of bounds 30 km wide, and on the inner edges of two bounds in an L.
- **Cause:** The bounds were four half planes through the projected corners of their envelope, each moved by the largest overhang on its side.
- **Fix:** The bounds are a polygon: the union of all boxes, with edges that follow the parallels. Ways are clipped to it, and to 10 m around each overhanging area.
- **Cost:** Less of the map beyond the bounds is imported: up to 14% less walkable area in 25 crops around a station.
- **Test:** `OsmFileTest.SquareAcrossTheBoundsKeepsTheExitsOfOtherStreets`, `WaysEndAtTheUnionOfSeveralBounds` and `WideBoundsFollowTheirParallels`.
