# Hexadecimal WKB in a shifted CSV row was dropped

- **Found by:** the model tester (a model).
- **How it showed:** A row whose name has an unquoted comma and whose geometry is WKB was skipped without a message.
- **Cause:** Outside the column of WKT, only cells with WKT rings were taken for geometry.
- **Fix:** So is a cell with the WKB header of an area, which is then refused with its line. A hash in another column stays text.
- **Test:** `ScenarioTest.RefusesWkbButNotAHashInAShiftedCsvRow`.
