# A box with longitudes beyond 180 omitted agents

- **Found by:** the clients tester (a model).
- **How it showed:** In a scenario at longitude 200, `--box` in the scenario's coordinates selected 0 of 30 agents.
- **Cause:** Positions are converted to longitudes within ±180, and were compared with the box as it was given.
- **Fix:** A longitude also matches if it differs by 360.
- **Test:** `CoordinateConverterTest.ABoxMayCrossTheAntimeridian`.
