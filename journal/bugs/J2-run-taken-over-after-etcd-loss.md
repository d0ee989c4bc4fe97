# J2: after a loss of etcd, a user took over another user's run

- **Found by** the operations tester (a model); a reviewer (a model) had it as a lead.
- **How it showed.** A user posted another's run ID and definition before the leader had listed the run again. The run got that user's name and owner, and the user could delete it.
- **Cause.** The first spec under a run's key wins, and a submission stored its own whenever the key was absent. It compared only the definition with the nodes' manifests.
  A listed run whose key was missing had the same hole.
- **Fix.** Directly before it stores a spec, a submission waits while a reachable node has a manifest of the ID, until the restorer has stored the original. For a listed run it stores the loaded spec.
  If the nodes know the ID and no manifest is reachable, a user's certificate gets 503; an administrator may still submit the run again, as the runbook says.
- **Cost.** After a start of all coordinators or a loss of etcd, submissions wait until the running nodes have reported: at least 1.2 s. A user's gets 503 while a working node does not report.
- **Remainder.** If every node that knows the run is down, and two other hosts work, nothing tells its ID from a new one. Refusing all submissions of users until the expected nodes have
  reported would close that, but two dead hosts would then stop all users after each start of the coordinators. `RunOwnershipKnownIssueTest` shows it.
- **Tests.** The suite `RunOwnershipTest`.
