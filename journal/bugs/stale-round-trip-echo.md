# One late message counted as many slow round trips

- **Found by:** a review of the code (by a model).
- **How it showed:** In a unit test, one message that was 100 ms late gave ten samples of 101 ms. With one-way traffic for over a second, that can evict a
  healthy node as slow.
- **Cause:** Every message echoed the receiver's last clock, with the delay of the message that had carried it.
- **Fix:** A clock is echoed once.
- **Test:** `RoundTripMeterTest.OneLateMessageIsOneSample`.
