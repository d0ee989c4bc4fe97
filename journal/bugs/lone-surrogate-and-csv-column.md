# A lone surrogate in GeoJSON was refused, and a misspelt CSV geometry could be skipped

- **Found by:** the outputs tester (a model).
- **How it showed:** A property with half of a surrogate pair made a valid file fail. After a decimal comma in the first row of a table with
  semicolons, a misspelt geometry in a later row was skipped without an error.
- **Cause:** The JSON library refuses lone surrogates. Every possible delimiter started a column, so the column of the geometry was misjudged.
- **Fix:** Lone surrogates are read as U+FFFD. Only the delimiters of the header start a column.
- **Test:** `ScenarioTest.ReadsJsonThatIsNotYaml` and `ScenarioTest.RefusesAMisspeltCsvGeometryAfterADecimalComma`.
- **Regression:** Taking the first row for the header refused tables whose title has a comma. The header now ends before the first coordinates.
