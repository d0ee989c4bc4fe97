# F6: a short lane drop is no bottleneck, and a single track with side streets has two lanes

**Open.** No fix has been built. The causes come from reading the code.

- **Found by** the evacuation tester (a model).
- **Symptom.** One lane passes at most 2,400 cars per hour. In the tests, a lane of 15 m between roads of three lanes passes 4,660, and a single track with a
  side street every 50 m passes 3,860 in both directions together. The times are too short.
- **Causes.** No street fits on the short road, so its ends become one junction. `choose_source_lanes` counts the lanes before and after that junction, and not those on the
  movement's path. `SingleTrack` makes each way of under 56 m between two junctions a passing place, however many follow each other.
- **Tests,** expected to fail: `KnownIssueTest.AShortLaneDropPassesTheFlowOfOneLane` and `ASingleTrackWithCloseSideStreetsPassesTheFlowOfOneLane`.
