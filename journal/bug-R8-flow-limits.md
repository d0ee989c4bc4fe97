# R8 and K26: flow limits were halved, bypassed or borrowed

- **Found by** the planner and input testers (models).
- **Symptoms.** Exits that touch, or a crowd from one side, got half of a limit. A zone on an exit disabled its limit. A closed exit limited
  an open one on the same area. A station's exit passed twice its flow.
- **Causes.** Permits were spread evenly along a border, also where nobody comes. A segment acted on whoever any exit would remove at once.
  The import drew a square that had two borders.
- **Fix.** The segments of a border form a `PermitPool`, whose permits follow the queues of the congestion table. A segment acts on those whom
  its own exit removes, also after zones on that exit. Unlimited exits that touch share one opening. The station's square fits inside its way.
- **The first pools lost permits,** as the model tester (a model) found: a shallow exit passed 75 to 90% of its limit, and a lone walker waited for
  minutes at a short side. A point now gets at most the flow that its length can pass, and a permit that would lapse goes to somebody round the corner.
- **Cost.** The congestion table has a fourth section.
- **Tests.** `ExitFlow.*` and `TerminalFlowTest.*`.
- **Remains.** Two limited doors or exits side by side do not share their permits, so a crowd from one side, or leaves of 0.5 m, pass less than their
  sum: 33 to 87% in 10 of 300 random drawings. `KnownIssueTest.TwoLimitedExitsSideBySidePassTheirSumToACrowdFromOneSide`.
  An exit whose front 10 cm are a second exit takes 1.7 times as long, for a cause that is not known:
  `KnownIssueTest.ThinExitInFrontOfAnotherKeepsTheFlowOfTheDoorway`.
