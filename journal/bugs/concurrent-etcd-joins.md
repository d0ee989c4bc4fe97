# Five etcd members can stay without a quorum after concurrent joins

- **Found by:** the operator tester (a model), in 2 of 27 runs (81 recoveries) at a load of 150 to 220 on 32 cores. At a load of 35 to 120 it was 0 of 42,
  and also 0 of 42 for release eac698f, so it is unknown whether that release has the fault.
- **How it showed:** After `--recover` on member 0, members 1, 3 and 4 registered within 0.3 s, and the `member/add` of member 2 timed out. etcd of 1 and 4 exited
  once with "discovery failed". No member had a quorum in the next 125 s. No data is at stake, because the recovered store is empty.
- **Cause:** Not established. Each addition raises the quorum before the new member runs, and the guess is that a joining etcd cannot fetch the membership
  from peers that have no quorum.
- **Fix:** Members join one at a time. A member is added only when all listed ones have started, and it holds a key that is named after their IDs, so that
  one of several that see the same list goes on. The addition changes the list, so the key needs no release. After 20 s a member goes on anyway, because the earlier one may have died.
- **Rejected:** Joining as learners. A member whose join was interrupted could then no longer complete a quorum (`MemberWhoseJoinWasInterruptedCompletesAQuorum`).
- **Test:** `EtcdTest.MembersJoinOneAtATime` checks the order. The hang itself was not reproduced, so the fix rests on the guess above.
