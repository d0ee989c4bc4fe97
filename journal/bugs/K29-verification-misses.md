# K29: RiMEA 5 and IMO 4 each miss one check (open)

- **Found by** the developers, with `scripts/verify`.
- **Cause.** In RiMEA 5, a walker chooses the gap between a wall and somebody who has not started, who then gives way. IMO 4 demands at most 1.33
  persons/(m s), and the experiment with the same door at least 1.62, so no default passes both.
- **Attempts.** RiMEA 5 misses in 20 of 2,000 seeds. Trying each side for 3 s, not 2 s, gave 14, and for 1.3 s gave 29. Stepping back before each
  try gave 89. None reaches zero, the best is within the noise, and each changes the rules of every jam, so none was kept.
- **Further attempt.** A stalled walker near a wall sidesteps away from it, instead of to each side in turn. Three variants missed in 59 to 88 of 4,000 seeds,
  against 29. In most misses the one who has not started stands within 0.4 m of the door.
- **Test.** `test_known_miss_meets_its_criterion` in `tests/verification`, which is expected to fail for both.
- **Left to try.** No untried idea is known for RiMEA 5, and the two criteria for the door of IMO 4 exclude each other.
