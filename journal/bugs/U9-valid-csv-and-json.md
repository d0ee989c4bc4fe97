# Valid CSV tables and GeoJSON files were refused

- **Found by:** the input and review testers (models).
- **Symptom:** A room named `Catering (staff)` gave "several columns of WKT". A leading tab, a long key, the key `<<` or a C1 character gave
  a YAML error. A population feature with a null geometry refused its file.
- **Cause:** Any word that ends like a geometry type, followed by a parenthesis, counted as WKT. JSON was parsed by libyaml, which accepts
  only most of it.
- **Fix:** A cell is WKT if it has an exact type and coordinates, or lies in the column that has them. nlohmann/json parses JSON, and
  libyaml all other text, so files with `NaN` or trailing commas still work. Empty points are skipped, and the summary names features
  without a geometry.
- **Review:** The outputs tester (a model) found that the first version dropped a row after an unquoted cell such as `Polygon (id=7)`. Cells
  are now split by the same test that recognises WKT.
- **Cost:** `<<` is no merge key in a JSON scenario.
- **Test:** `ScenarioTest.ReadsCsvWithTextThatResemblesWkt`, `ReadsJsonThatIsNotYaml` and `ErrorsInJsonHaveTheirLines`;
  `OsmPopulationTest.SummaryNamesAFeatureWithoutAGeometry`.
