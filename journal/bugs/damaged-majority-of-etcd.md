# A value that most etcd members had damaged was never restored

- **Found by:** CI, under load: `test_recovery_restores_a_definition_that_is_damaged_on_all_members[True]` failed once.
- **Cause:** The member that rejoined rebuilt the intact value, evidently from the log, so the two damaged ones outvoted it and its monitor stopped it. Clients deleted a value only if
  all three members had it damaged, so the value stayed unreadable. Usually the recovery read it before the monitor's first comparison.
- **Fix:** A client that has tried every member deletes a value that is damaged on most of them and intact on none that answers. The nodes restore it.
- **Second fix:** The monitor reads the first key at which two members differ, with its checksum, from both. A member on which it is damaged has no vote against one on which it is intact
  (`EtcdTest.DamagedMajorityDoesNotOutvoteTheIntactMember`).
- **Test:** `EtcdTest.ValueThatIsDamagedOnAllRunningMembersIsDeleted`.
