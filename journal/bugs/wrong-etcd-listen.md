# An etcd member with intact data accepts a wrong `--listen` (open)

- **Found by:** the operator tester (a model). Release 6e5e9a0 does the same.
- **How it showed:** Restarted on another address of its machine than its URL has, the member neither exited within 45 s nor answered at its URL. It logged
  every 5 s that it cannot connect to that URL. No data changed. The runbook said that it exits with status 2.
- **Cause:** `verify_own_url` runs only before a replacement or a recovery.
- **Rejected:** Verifying the URL at every start. That would stop a healthy member whose name does not resolve yet at boot.
- **Fix:** None. The runbook now says what happens.
- **Test:** `test_a_member_with_intact_data_refuses_a_wrong_listen_address` is expected to fail. It uses a sole member.
