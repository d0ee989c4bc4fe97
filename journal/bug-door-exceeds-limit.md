# A door before two exits passes more than its limit to groups with different exits (open)

- **Found by:** a developer (a model), in random plans for [P2](bug-P2-slower-passages.md).
- **How it showed:** With one group that must use one exit and another that may use both, 80 such doors passed a mean of 1.09 times their limit, and at most 1.30.
  Before the fix of P2, whose lost permits hid some of it, the figures were 1.06 and 1.30. With one group, none exceeded 0.98.
- **Cause:** A part of a door in an exit issues its whole limit twice: on the border to those who leave there, and on its line to all others.
- **Failed attempts:** One pool for all parts holds the limit, but loses permits. With the segments of passers-by in it, a single group took 10 to 27% longer on average.
  With the border's permits open to everybody, 16 of 239 single groups took over 10% longer, up to 39%; with the line's permits, 36. Letting each segment use only
  the share of its own people among those who wait reduced the maximum to 1.08. But it also acts on a stream that passes along a single exit, which it slowed by up to 10%.
  None was kept.
- **Test:** `KnownIssueTest.DoorBeforeTwoExitsKeepsItsLimitForGroupsWithDifferentExits`.
