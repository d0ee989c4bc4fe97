# A second of packet loss hung a run for good

- **Found by:** the scheduler tester (a model).
- **How it showed:** After one recovery nothing committed any more. Every node was `live`, and nothing was logged.
- **Cause:** TCP still delivers the data of a closed socket. An old `Ping` or `Prepare` arrived after the node had rejoined, and removed its stepper.
  The leader did not notice a started node without progress.
- **Fix:** Each message carries a connection number, and a receiver ignores those of a superseded connection. The leader also quarantines a node that
  has lost its generation, and logs an error, which fails any simulator test.
- **Test:** `LateMessageTest`; the simulator delivers late messages in all seeds.
