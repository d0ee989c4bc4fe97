# A map labelled only the first closure of an object

- **Found by:** a tester (a model).
- **How it showed:** A stair that closed, opened and closed again for good was labelled "closed 1-2 s".
- **Cause:** Each closure made a label, and a shape takes only its first.
- **Fix:** One label lists the closures of a shape; of more than three, the first, the number of others and the last.
- **Test:** `test_map_labels_later_closures_too`.
