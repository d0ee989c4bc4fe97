# Python's `wait(timeout=1)` took 10 s

- **Found by:** the clients' tester (a model).
- **Showed as:** the nodes were down and the leader changed.
- **Cause:** `wait` checked the time only between requests.
- **Fix:** each request, with the start of the view server, runs in a thread that `wait` leaves at its deadline.
- **Cost:** a thread per request if there is a timeout. The deadline is at least 1 s, so that `wait(timeout=0)` can return a finished run.
- **Test:** `test_the_timeout_of_wait_covers_a_pending_request`.
- **Failed or rejected:** a socket timeout covers neither the start of the server nor the `cluster status` that describes a stopped run.
