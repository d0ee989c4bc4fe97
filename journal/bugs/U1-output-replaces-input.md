# `--output` replaced a scenario or its geometry

- **Found by:** the clients tester (a model).
- **How it showed:** `report --output hall.yaml` overwrote a scenario with `evacuation_time` in a comment.
- **Cause:** A search for words decided whether a file was an earlier output or an input. Everything else was replaced.
- **Fix:** Only an empty file, or one that starts with the exact head of an export, report or comparison, is replaced. The heads of both releases
  match.
- **Test:** `test_inputs_are_not_replaced`, `test_every_kind_of_output_can_be_replaced`, `test_a_text_report_can_be_replaced_whatever_its_ids`.
- **Cost:** A script that reuses the name of some other file must remove it first. Two tests wrote the word "earlier" as their earlier output, and now
  write a real one.
- **Tester's check:** The first fix let a report replace `study.html`, and refused a text report without densities or with over 100
  closures. Both have tests. A text report whose scenario name has a line break inside is still not replaced.
