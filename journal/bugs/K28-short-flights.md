# K28: one or two steps pass up to 1.9 persons/(m s) (open)

- **Found by** the developers.
- **Cause.** The rules of stairs act only while a centre is on them. A longer time gap slows a lone walker ([pedestrian-rules.md](../pedestrian-rules.md)).
- **Attempt.** A limit of 1.33 on the edges of such a flight. For one step of 0.8 to 2.4 m, 150 people per metre then took 131 to 138 s for 96 to 106 s, as
  intended. But 60 against 60 took 240 to 270 s for 100 to 145 s at 0.8 m, and a lone walker lost up to 0.6 s. It was not kept.
- **Second attempt.** A limit of 1.25, with one permit for both edges. 100 people on a step of 1 m took 94 to 98 s for 66 to 73 s, as intended. But 60 against 60 at 0.8 m,
  who were already below that flow, took 170 to 200 s for 127 to 147 s (five seeds). It was not kept either.
- **Third attempt.** A standing gap of up to 0.95 m on such a flight, or a slowdown by crowding, in place of a limit. Seven settings left the flow of a 1 m
  step between 1.84 and 1.89. A centre is on the step for only about four ticks.
- **Test.** `KnownIssueTest.OneStepPassesAtMostTheFlowOfStairs`.
- **Left to try.** No untried idea is known.
