# R3: a pillar or a side doorway was taken for an exit's opening

- **Found by** the input tester (a model).
- **Symptom.** An evacuation took three to five times as long, without a warning.
- **Cause.** Any gap near an exit could count as its doorway, and the whole border then got that gap's flow.
- **Fix.** `is_enclosed` accepts a gap only if those who cross the border are on their way to it.
- **Tests.** `ExitFlow.SmallPillarChangesTheTimeLittle` and `ExitFlow.EmptySideRoomChangesTheTimeLittle`.
- **Further causes.** 13 of 3,000 random pillars within 2 m of the exit's wall still lengthened the time by over 30%.
  - A pillar on the border cut it in two, and each piece got the limit of its own gap. Such pieces are now one opening, and the space beside a free pillar is
    no doorway (`ExitFlow.PillarOnTheBorderLeavesItOneOpening`).
  - Walkers kept 32 cm from both the pillar and the exit's corner behind it, and queued in the open. They now give up the distance from that corner
    (`ExitFlow.PillarAndTheCornerOfAnExitFormNoBottleneck`). Ignoring the corner altogether was slower.
- **Result.** None of those 3,000 pillars adds 30% to the time of 90%. One that nearly touches the border near its corner leaves a real gap of 0.5 m, at which the last
  of 80 people can still lose 5 s.
