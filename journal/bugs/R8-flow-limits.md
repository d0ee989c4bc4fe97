# R8 and K26: flow limits were halved, bypassed or borrowed (fixed)

[One admission rule](../admission.md) replaced the permits and pools below, and fixed what remained of them. Test: `Admission.DividedOpening*`.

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

## Limits side by side, and thin exits

The model tester (a model) found that two limited doors or exits side by side passed down to a third of their sum, and that an exit whose front 10 cm are a
second exit took 1.7 times as long.

| Cause | Fix | Test |
| --- | --- | --- |
| A doorway under 1.3 m has one port, so every route led to the same half. The other half's permits went to people who never walked there. | The compiler marks adjacent limits. The holder of a permit walks to its limit, and the end of the other is no obstacle for it. Each keeps its own limit. | `AdjacentLimits.*` |
| The side between two open exits got up to half of the permits. | They go to those in front, and a waiting person is demand for both exits. | The same |
| A back wall 0.3 m behind a door was partly "up to 0.3 m" after rounding, which cut the door. | A recess up to 0.38 m deep removes no part. | `BackWallOfARecessRemovesNoPartOfADoor` |
| Of a door 0.39 m from a wall, only one end moved there. 2 of 300 doors in protruding exits passed half their limit; now none. | Neither end moves. | `DoorAtTheSnappingDistanceFromAWallKeepsItsWidth` |
| Walkers kept a radius from both ends of a border of 10 cm, missed it, and held unused permits. | The distance from an open end is at most half of the border. | `ThinExitInFrontOfAnotherKeepsTheFlowOfTheDoorway` |
| An exit that only another exit leads to had no limit once that was closed. | It gets inner segments too. | The same |

Of 200 random divided doorways, 63 took over 10% longer than the undivided one, 24 over 20%, and the worst 7.2 times as long. Now 9 and 1 do, and the worst takes 1.3 times as long.

- **Failed.** Steering only those whose heading crosses the other limit left the ratio at 1.7, since they circle its end. A higher cap on a point's share of the pool
  cost a shallow exit 5%. One pool for both limits was not built: it would let one door exceed its own limit.
- **Remains.** Leaves under 0.6 m near their capacity, and 4 m of doors or exits that a crowd from one side leaves within 30 s, pass 74 to 87% of their sum:
  a permit reaches 1.2 m. `KnownIssueTest.TwoLimitedExitsSideBySidePassTheirSumToACrowdFromOneSide`.
- **Left to try.** Nothing small. Rivals for a permit must see each other, so the ghost range bounds its reach at 1.5 m. More needs routes that choose a leaf by its queue.
