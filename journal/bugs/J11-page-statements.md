# J11: captions, labels and counts of the pages misled

- **Found by:** the pages tester (a model).
- **Cost:** The text of a study and of the viewer's caption changes. The JSON and the text of `report` do not.
- **Test:** `tests/planning/test_page_statements.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A caption omitted closed exits | The first five closures of a tick were listed | Exits come first |
| "ferry, ferry (full)" | One entry per cause | The later cause counts |
| "ticks: cut off by its tick limit" | The caption was the line that `report` prints for scripts | It omits the names `ticks`, `duration` and `unknown` |
| One label between the parts of an exit | It was at the centre of the bounding box | Each part has one, at its nearest point to its own centre. That also serves a ring and a bent road |
| The address lagged a jump | A timer wrote it | Each click and each change of a control does too. Not each frame, since browsers limit the rate |
| "5 trapped" read like agents | No noun | "5 runs trapped" |
| 1,291 trapped cars were four dots | They take no space, so those of one origin have one position | They are drawn on a spiral around it. The earlier expected failure asked for distinct stored positions, which would change the model for a drawing |
