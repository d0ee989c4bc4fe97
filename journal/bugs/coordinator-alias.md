# An alias in `--coordinators` caused endless recoveries

- **Found by:** the second cluster tester (a model).
- **How it showed:** The nodes listed `localhost:PORT`, and the coordinator advertised `127.0.0.1:PORT`. After one change of leader, six nodes caused
  251 recoveries in 20 s.
- **Cause:** A node reports its health only to the leader's advertised address. The leader took the zeros of each registration at the alias for a
  report, so `connection_loss_count` changed twice a second. The same zeros cleared a disk error or a hang.
- **Fix:** Only a heartbeat with an echoed stamp is a report. Nodes of earlier releases send the same fields, so the wire format is unchanged.
- **Test:** `StaleAddressTest.RegistrationsAtAnAliasOfTheLeaderCauseNoRecovery`.
- **Cost:** None.
