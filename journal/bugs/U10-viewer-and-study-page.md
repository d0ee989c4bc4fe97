# The viewer hid closures and errors, and left a live run behind

- **Found by:** the viewer tester (a model).
- **How it showed:** Two runs with over five closures had the same caption; playback ran past a live run; a pasted address reverted; "Go to" left its
  target without a label or floor; an error was clipped; "1 regions"; a study listed a change within chance under "Groups that suffer".
- **Cause:** Each was a missing case in the page's code.
- **Fix:** The caption lists the latest closures first and counts the rest. Playback waits for a live run. A changed address reloads the page. The
  target's label has priority, errors wrap, and the study page adds "may be chance". The outcome still starts with its `end_reason`, as in "ticks: cut
  off", which scripts match.
- **Test:** The last four tests of `test_viewer.py`; `test_groups_that_suffer_by_chance_are_marked`.
