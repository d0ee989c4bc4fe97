# Coordinators deposed each other every 5 s

- **Found by:** the scheduler tester (a model).
- **How it showed:** With two of four nodes refusing connections, there were 15 takeovers in 70 s.
- **Cause:** A leader counted the hosts that answer its pings, and a standby those that send heartbeats.
- **Fix:** A standby probes the nodes, and counts those that answer.
- **Test:** `LastingFaultTest.NodesThatAcceptNoConnectionsCauseNoTakeover`.
