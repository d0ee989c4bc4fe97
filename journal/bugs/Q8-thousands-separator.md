# Q8: the head count "4.300" was imported as 4.3 persons

- **Found by:** the clients tester (a model).
- **How it showed:** A population file with European thousands separators gave 483 agents for 2,910, with status 0.
- **Cause:** A string property was parsed like a JSON number.
- **Fix:** A string whose point may separate thousands is refused with its line. JSON numbers keep their decimals.
  The first fix missed "+4.300", and JSON with a trailing comma, which is parsed as YAML; the outputs tester (a model) found both.
- **Test:** `OsmPopulationTest.RefusesTextWhosePointMaySeparateThousands`.
