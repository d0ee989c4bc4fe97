# L6: adding nodes beside 1,000 listed runs stops commits (open)

- **Found by:** the tester of limits (a model).
- **How it shows:** When 92 nodes joined 8, commits stopped for 22 s, and healthy nodes timed out 184 times.
- **Cause:** From reading the code: `RunArchive::handle_membership_change` makes each run call each new node, and audit all nodes.
- **Fix:** none was attempted.
- **Test:** none. The leader's processor time causes the gap, and the simulator does not model it.
