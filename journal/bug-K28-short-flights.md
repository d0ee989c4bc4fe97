# K28: one or two steps pass up to 1.9 persons/(m s) (open)

- **Found by** the developers.
- **Cause.** The rules of stairs act only while a centre is on them. A longer time gap slows a lone walker ([pedestrian-rules.md](pedestrian-rules.md)).
- **Attempt.** A limit of 1.33 on the edges of such a flight. For one step of 0.8 to 2.4 m, 150 people per metre then took 131 to 138 s for 96 to 106 s, as
  intended. But 60 against 60 took 240 to 270 s for 100 to 145 s at 0.8 m, and a lone walker lost up to 0.6 s. It was not kept.
- **Test.** `KnownIssueTest.OneStepPassesAtMostTheFlowOfStairs`.
