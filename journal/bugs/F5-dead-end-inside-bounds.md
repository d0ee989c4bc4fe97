# F5: a dead end far inside the bounds became an exit

- **Found by** the evacuation tester (a model).
- **Symptom.** A `secondary` road that ends at a quay, 350 m inside the declared bounds, became an exit. 566 of 1,000 agents took it, and the evacuation
  lasted 882 s instead of 1,172 s.
- **Cause.** `find_outline_nodes` accepted the dead ends of main roads on the outline also when the extract had true bounds, against `importing.md`.
- **Fix.** With true bounds, the outline gives no exits. The six extracts that were tried keep their numbers of exits.
- **Cost.** In an extract whose ways are cut at their last inner node, a main road that ends over 1% of the diagonal inside the bounds has no exit, as other streets.
- **Test.** `OsmBoundaryTest.DeadEndsOfMainRoadsInsideTrueBoundsAreNoExits`.
