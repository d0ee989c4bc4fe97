# L10: with one zone down, a new leader's status stays unconfirmed (open)

- **Found by:** the tester of recorded histories (a model).
- **How it shows:** The leader awaits the nodes of that zone, although the other zones have a copy of everything.
- **Cause:** `NodeRegistry::may_span_two_hosts` compares hosts, not zones.
- **Fix:** none was attempted.
- **Test:** `KnownIssueTest.ANewLeaderConfirmsItsStatusWhileOneZoneIsDown`, expected to fail.
