# F5: a dead end far inside the bounds became an exit

- **Found by** the evacuation tester (a model).
- **Symptom.** A `secondary` road that ends at a quay, 350 m inside the declared bounds, became an exit. 566 of 1,000 agents took it, and the evacuation
  lasted 882 s instead of 1,172 s.
- **Cause.** `find_outline_nodes` accepted the dead ends of main roads on the outline also when the extract had true bounds, against `importing.md`.
- **Fix.** With true bounds, the outline gives no exits. The six extracts that were tried keep their numbers of exits.
- **Cost.** In an extract whose ways are cut at their last inner node, a main road that ends over 1% of the diagonal inside the bounds has no exit, as other streets.
- **Test.** `OsmBoundaryTest.DeadEndsOfMainRoadsInsideTrueBoundsAreNoExits`.

## Regression: an extract cut along a polygon lost its main roads' exits

- **Found by** the tester of the model's fixes (a model).
- **Symptom.** A grid in a diamond, with complete ways and the diamond's box as bounds, had 1 exit instead of 41, and took 2,640 s instead of 1,037 s.
- **Cause.** One way beyond the box made the bounds count as true, and the fix above then ignored the outline.
- **Fix.** `is_cut_along_polygon` recognises such bounds: at least three streets end on the outline inside them, the ways approach at least two sides, and the inner ends are many
  relative to the ends on the bounds and to the occupied corners of the box. The main roads on the outline then have exits.
- **Rejected.** The share of the ends that reach the bounds, alone: in crops of Monaco and Porto Alegre it is about as high for circles as for squares on the coast.
- **Second regression.** A village leaves all corners of its box empty, so any three dead ends made it a polygon. The inner ends must now also outnumber those on the bounds
  (`ADeadEndOfAVillageIsNoExitAlthoughTheCornersOfItsBoundsAreEmpty`). The counts below predate this.
- **Third regression.** A village with more dead ends than leaving streets, or a coast with several quays, was still a polygon. Now three of the inner ends must be main roads, and span at least 135 degrees
  from the map's centre (`MinorDeadEndsAllRoundAVillageDoNotMakeItsQuayAnExit`, `MainRoadsThatEndAtOneCoastOfAVillageAreNoExits`). A false exit shortens the evacuation, so it is worse than a missing one.
  In crops of Monaco and Porto Alegre, a span of 120 degrees kept 91% of the exits that circles and diamonds had by inference, and one of 180 degrees 66%; with either, no square was a polygon.
  Main roads that end all round a peninsula cannot be told from a cut without the coastline: `OsmBoundaryKnownIssueTest.MainRoadsThatEndRoundAPeninsulaAreNoExits`.
- **Remainder.** The file does not contain the polygon, so this is an inference. Of the circles and diamonds from those maps that had lost exits, 43 of 48 have at least their former number again.
  1 of 72 squares is mistaken for a polygon, and has the false exits of F5.
  Minor streets that cross the polygon inside the box have no exits, as before.
- **Tests.** `OsmBoundaryTest.MainRoadsLeaveAPolygonWhoseBoxIsTheBounds` and `MainRoadsThatEndAtACoastAreNoExitsWhereTheTownFillsItsBounds`.
