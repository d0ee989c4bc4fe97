# F7: a junction after a merge, or a ramp at some angles, halves the capacity

**Open.** No fix has been built. The causes come from reading the code.

- **Found by** the evacuation tester (a model).
- **Symptom.** Each layout below should take about as long as its reference. The tests are in `KnownIssueTest`, and expected to fail.

  | Layout | Reference | Time ratio | Test |
  | --- | --- | --- | --- |
  | A side street 30 m after a zipper | 300 m | 1.6 | `ASideStreetShortlyAfterAMergeKeepsItsCapacity` |
  | A bridge of one lane and 30 m | 300 m | 1.6 | `AShortBridgeOfOneLaneIsNoSlowerThanALongOne` |
  | An on-ramp with its own lane, at 6 degrees | 20 degrees | 2.0 | `AnOnRampWithItsOwnLaneKeepsTheCapacityAtASmallAngle` |
  | The same as an off-ramp | 20 degrees | 1.8 | `AnOffRampWithItsOwnLaneKeepsTheCapacityAtASmallAngle` |
  | Two streets into two lanes, at 30 degrees | 20 degrees | 1.9 | `TwoStreetsThatKeepTheirLanesMergeAtFullCapacityAtThirtyDegrees` |
  | A two-way road that bends by 49 degrees at a side street | No bend | 1.7 | `OpposedLanesKeepTheirCapacityWhereARoadBendsAtASideStreet` |
  | A street that splits at a median within 10 m | 20 m | 1.9 | `OpposedLanesKeepTheirCapacityWhereAStreetSplitsAtAMedian` |

- **Cause of the first two.** `LaneIndex::measure_room_mm` counts a car against the short street from its grant at the zipper, which it requests 51 m ahead. The street's room
  therefore limits the grants in flight.
- **Cause of the others.** The lanes of each road are centred on its line, so the two turns bend towards each other near the vertex. `list_turn_conflicts` makes them a
  crossing, and the streams alternate.
