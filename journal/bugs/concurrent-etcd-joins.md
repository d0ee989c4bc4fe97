# Five etcd members can stay without a quorum after concurrent joins (open)

- **Found by:** the operator tester (a model), in 2 of 27 runs (81 recoveries) at a load of 150 to 220 on 32 cores. At a load of 35 to 120 it was 0 of 42,
  and also 0 of 42 for release eac698f, so it is unknown whether that release has the fault.
- **How it showed:** After `--recover` on member 0, members 1, 3 and 4 registered within 0.3 s, and the `member/add` of member 2 timed out. etcd of 1 and 4 exited
  once with "discovery failed". No member had a quorum in the next 125 s. No data is at stake, because the recovered store is empty.
- **Cause:** Not established. Each addition raises the quorum before the new member runs, and the guess is that a joining etcd cannot fetch the membership
  from peers that have no quorum.
- **Fix:** None. The runbook says to start the others one at a time. Joining as learners would keep the quorum, and was not tried.
- **Test:** None; the failure needs the overload.
