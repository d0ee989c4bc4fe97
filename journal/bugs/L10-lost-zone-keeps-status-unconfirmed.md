# L10: with one zone down, a new leader's status stays unconfirmed (open)

- **Found by:** the tester of recorded histories (a model).
- **How it shows:** The leader awaits the nodes of that zone, although the other zones have a copy of everything.
- **Cause:** `NodeRegistry::may_span_two_hosts` compares hosts, not zones.
- **Rejected:** Comparing zones. While only one zone works, both copies of a change are in it. If etcd is then restored and that zone is down, the other zones have the same data as in this case, and a confirmed status would lack the change.
- **Test:** `KnownIssueTest.ANewLeaderConfirmsItsStatusWhileOneZoneIsDown`, expected to fail.
