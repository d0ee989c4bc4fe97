# A directory reader reported ticks whose commit mark was on one node

- **Found by:** CI, at random; the scheduler tester (a model) found the cause.
- **How it showed:** `digest DIR` showed 69 ticks after a crash, and 67 after the loss of one node. In the fault tests, the audit without one host saw
  a mark that the audit without another did not.
- **Cause:** A crash can fall between the appends of one history batch, and the reader takes the last mark of any node.
- **Fix:** A reader that finds the last mark of an unfinished run in one copy stores the count in `reported/` before it answers. The summaries and
  records of those ticks are on two hosts, so the count is all that a later reader needs. A loading leader also compares the stored counts, not the
  edited ones, to decide whether its status is confirmed.
- **Rejected:** Ignoring a mark with one copy. It cannot be told from a mark whose other copy was lost after clients had seen its ticks, so counts
  would fall after one disk fault.
- **Replaced check:** `tests/promises/check.py` no longer compares one audit with another. Each reads a directory of its own without another host, and
  no reader can make the two agree. An audit must still reach every count that a client was told, and every later client answer must still reach the
  audit's.
- **Fixed for readers without write permission** by [one writer of the count](../committed-count.md). The fix above remains for directories of earlier releases.
- **Test:** `tests/cluster/test_single_host_mark.py`.
