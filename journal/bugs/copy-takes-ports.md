- **Cause:** `reserve_own_ports` reserved a copy's stored ports so as not to choose them again, and that excluded the original's reservation.
- **Fix:** A copy draws new ports until none is a stored one.
- **Cost:** None.
- **Remains:** A draw that hits a stored port, about 1 start in 260, holds it until the next draw, as the start of any other cluster may.
- **Test:** `test_a_starting_copy_never_reserves_a_port_of_the_original` keeps taking the original's reservations while the copy starts. It failed in 4 of 6 runs without the fix, and in none of 40 with it.
