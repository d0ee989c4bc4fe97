# Drains copied every record to every draining node

- **Found by:** the core tester (a model).
- **How it showed:** With fewer than two other hosts, 16 MB of records became 67 MB on eight nodes. They now stay under 18 MB.
- **Cause:** Draining nodes are then targets, but their copies do not count, so each audit made one more.
- **Fix:** A draining node receives a record only if that is on one host, draining ones included.
- **Rejected:** No copies to draining nodes at all. A failure during such a drain would leave single copies.
- **Test:** `RepairTest.DrainingNodesReceiveOnlyMissingSecondCopies`.
