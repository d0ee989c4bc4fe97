# Two local clusters could reserve one port

- **Found by:** a developer (a model), in one run of the cluster tests with fsyncs delayed by up to 20 ms.
- **How it showed:** `cluster up` on a stopped cluster exited with "cannot bind to 127.0.0.1:20702: Address already in use".
- **Cause:** Inferred from the code and the logs. Another cluster had chosen that port while the first was down, and did not listen yet. The first reserves its
  earlier ports with SO_REUSEADDR, which does not conflict with such a socket, so both reservations succeeded.
- **Fix:** A reservation also binds an abstract socket that is named after the port. The second one fails, and its cluster chooses another port, as it does for one in use.
- **Test:** `NetworkTest.RefusesASecondReservationOfAPortUntilTheFirstEnds`.
