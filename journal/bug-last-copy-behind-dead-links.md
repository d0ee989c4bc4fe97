# A last copy that no peer can reach is never replaced (open)

- **Found by:** the core tester (a model).
- **How it showed:** 11,000 records stayed on one host beside four healthy ones. They were reported as under-replicated.
- **Cause:** The audit counts the copy as present, because the leader reaches its node, and its transfers fail for as long as the links do.
- **Fix:** None was tried. A span could count as lost when the transfers from its only holder keep failing.
- **Test:** `KnownIssueTest.ALastCopyBehindDeadLinksIsRecomputed`, which expects the failure.
