# `POST /runs` wrapped numbers, and a large body got a reset

- **Found by:** the clients tester and the reviewer of tests and design (models).
- **How it showed:** `last_tick` 2^32 + 7 ran as 7. A body of 10 MB got a connection reset instead of 413.
- **Cause:** The JSON library's conversions are unchecked. The server closed the socket with unread input.
- **Fix:** Every integer of a definition, of the options and of a fork is checked against its range. The server half-closes the socket and drains it
  for at most 5 s.
- **Test:** `test_numbers_out_of_range_are_refused`, `test_a_large_body_gets_its_status`.
