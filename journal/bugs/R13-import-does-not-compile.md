# The import failed in GEOS, or wrote a scenario that does not compile

- **Found by:** the input tester (a model).
- **Symptom:** "unable to assign hole to a shell" on five ways. Groups that "do not fit beside the other groups". Cars without a route.
- **Cause:** GEOS's buffer is not robust. Each area's density was tested alone, although neighbours grow onto one way. Two stubs on a doubled segment
  coincided, so the compiler saw no dead end; and a flow's `from` has no level, so it could snap to a road above.
- **Fix:** `buffer_area` shrinks each polygon on its own, because GEOS failed only on the multipolygon, and leaks memory when it fails. Should GEOS still
  fail, which no known input causes, it unites or subtracts the buffers of single corners with the integer overlay. An area is a source if its mean density,
  with the overlapping groups, exceeds the limit, and a strip along a wall is no room. Stubs differ in length. The compiler checks each flow, and the cars
  of one without a route go to the others.
- **Cost:** The import compiles the roads once.
- **Test:** `OsmValidityTest`; `OsmPopulationTest.AreasThatShareAWayCompile` and `StripAlongAWallIsNoRoom`.
