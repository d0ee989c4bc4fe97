# The text comparison showed a group that never leaves as unchanged

- **Found by:** the clients tester (a model).
- **How it showed:** A group with one agent trapped in A and three in B had only a dash, and could rank below the rows that the text has room for.
- **Cause:** The text had only the 100% time, which also ranked the rows. It is null in both runs.
- **Fix:** Groups rank by their agents who are not evacuated first, and the text has that column if there are any.
- **Cost:** Nothing.
- **Test:** `test_text_comparison_shows_the_change_of_a_group_that_never_leaves`.
