# A value that most etcd members had damaged was never restored

- **Found by:** CI, under load: `test_recovery_restores_a_definition_that_is_damaged_on_all_members[True]` failed once.
- **Cause:** The member that rejoined rebuilt the intact value, evidently from the log, so the two damaged ones outvoted it and its monitor stopped it. Clients deleted a value only if
  all three members had it damaged, so the value stayed unreadable. Usually the recovery read it before the monitor's first comparison.
- **Fix:** A client that has tried every member deletes a value that is damaged on most of them and intact on none that answers. The nodes restore it.
- **Remainder:** The monitor still stops the intact member in that case, because it compares pages, and a value and its checksum can lie on different ones. A restart lets it rejoin.
- **Test:** `EtcdTest.ValueThatIsDamagedOnAllRunningMembersIsDeleted`.
