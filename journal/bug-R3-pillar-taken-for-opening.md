# R3: a pillar or a side doorway was taken for an exit's opening

- **Found by** the input tester (a model).
- **Symptom.** An evacuation took three to five times as long, without a warning.
- **Cause.** Any gap near an exit could count as its doorway, and the whole border then got that gap's flow.
- **Fix.** `is_enclosed` accepts a gap only if those who cross the border are on their way to it.
- **Tests.** `ExitFlow.SmallPillarChangesTheTimeLittle` and `ExitFlow.EmptySideRoomChangesTheTimeLittle`.
- **Remains.** 13 of 3,000 random pillars within 2 m of the exit's wall lengthen the time by over 30%. They were not examined.
