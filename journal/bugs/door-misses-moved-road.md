# A short door missed a one-way road beside an opposing one

- **Found by** the model tester (a model).
- **Symptom.** All cars passed a closed door of 2 m across the drawn centre line.
- **Cause.** The crossings were searched after `separate_opposing_streets` had moved that line.
- **Fix.** They are searched on the drawn line, and projected onto the moved one.
- **Test.** `RoadDoors.AClosedDoorBlocksARoadThatOverlapsAnOpposingOne`.
