# A ring outside its shell was dropped

- **Found by:** the input tester (a model), as a lead.
- **Symptom:** Two rooms written as two rings of one polygon gave one room, without a message. A part of a multipolygon whose outline came
  after its hole vanished.
- **Cause:** Every ring after the first is subtracted from the first, wherever it lies.
- **Fix:** Such a ring is an error, in scenarios and in population files. It may be meant as an area or as an obstacle, so it is not
  repaired. Slivers of up to 4 mm, which rounding makes, are still dropped.
- **Cost:** A file with an obstacle of over 1 m wholly outside its outline is now refused. The first version refused narrower
  ones too, which `UntidyDrawingEvacuates` showed to be wrong; in a level they get a warning.
- **Test:** `ScenarioTest.RefusesARingOutsideItsShell` and `SubtractsAHoleThatIsMostlyOutsideItsShell`.
