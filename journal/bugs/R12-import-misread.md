# The import misread deleted ways, versions, width ranges and bus lanes

- **Found by:** the input, review and planner testers (models).
- **Symptom:** A way with `action="delete"`, or deleted in its second version, was walkable. `width=6-10 ft` gave 10 ft. A contraflow bus lane became a car lane.
- **Cause:** libosmium ignores `action`; the first copy of a way won; the lower end of a range was read in metres; `busway` knew only `lane`.
- **Fix:** `action="delete"` becomes `visible="false"`, and a first pass finds superseded versions, for nodes and relations too. A range shares its unit,
  and `6'-6"` is feet and inches. Bus lanes are counted by side. Also, a width under 4.1 m makes a single track whatever `lanes` says, as documented, and
  `motor_vehicle:forward=no` applies beside `oneway=no`.
- **Cost:** One more pass over the file, with 16 bytes for each object that has a version.
- **Test:** `OsmFileTest.LeavesOutWhatAnEditorDeleted` and `ReadsOnlyTheNewestVersionInAnyOrder`; `OsmTagsTest.ReadsWidths` and `ReadsLanesAndDirections`.
