# An imported exit reached into a junction at the bounds

- **Found by:** a developer (a model), in an extract whose bounds cut a station.
- **How it showed:** `check` warned of three exits of an unedited import that they pass more people than their doorways.
- **Cause:** Every exit reached 3 m inwards, also where its way starts at a junction or a bend within that distance.
- **Fix:** The import asks the compiler for such exits, and shortens them while they still cover the ends of their ways.
- **Test:** `OsmImportTest.AnExitDoesNotReachIntoAJunctionAtTheBounds`.
- **Failed attempt:** Omitting the warning beside another exit removed only 4 of the 14 warnings in 120 random crops.
- **Rest:** 2 of those 14 warnings remain. There an exit reaches sideways into another way, and the warning is true.
