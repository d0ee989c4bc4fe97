# A second process with a node's ID displaced it silently

- **Found by:** an operator tester (a model). Release 6e5e9a0 has it too.
- **How it showed:** The later process took the ID. The leader logged only that the node had restarted, and the earlier process's copies stopped counting. Digests stayed right.
- **Cause:** The leader dropped the heartbeats of the earlier incarnation without a message.
- **Fix:** If they still arrive 2 s after the later process has registered, it logs both hosts and addresses, once for each process. The later one keeps the ID, because a
  replacement machine must be able to take it.
- **Second fix:** Its tester (a model) saw the warning repeat with three processes, because only the last one was remembered. All are now.
- **Test:** `test_the_leader_logs_two_processes_with_one_node_id`.
