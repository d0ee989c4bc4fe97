# F9: a calm queue at a limited exit is denser than documented

**Open.** No fix has been built.

- **Found by** the evacuation tester (a model).
- **Symptom.** Such a queue should peak at 4 to 5 persons/m². The tester saw 7 to 10 in generated metros, which reads as a crush, and sources that such a queue blocked for hours.
  The metro of 20,000 now peaks at 6.56 within 3,000 s.
- **Cause.** Not located. For 300 people before one gate of 1.2 m, the peak is 4.75 to 5.78, depending on the rotation of the plan. With 800 people it is 5.94 at 30 degrees, for limits of
  0.01 and 0.08 alike. So the cells that a wall cuts, whose count is divided by as little as 2 m², probably contribute. Whether they explain the metro is unknown.
- **Test,** expected to fail: `tests/known_issues/test_queue_density.py`, with that gate. No test shows the blocked sources.
