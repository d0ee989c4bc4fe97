# An unmatched quote hid the following CSV rows

- **Found by:** a tester (a model).
- **Symptom:** After a cell such as `"5\" pipe"`, the geometry of later rows was missing, without a message.
- **Cause:** The cell ran on to the next unmatched quote, and cells outside the column of WKT are ignored.
- **Fix:** A cell that breaks the quoting of RFC 4180 and contains geometry is an error with its line. `\"` is not taken for an escape,
  because `"C:\"` is a valid cell.
- **Cost:** Nothing.
- **Test:** `ScenarioTest.RefusesACsvQuoteThatHidesGeometry`.
