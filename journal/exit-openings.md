# The capacity of a doorway at an exit

## Problem

A doorway's flow comes from the bodies in and behind it, and an exit removes them. So the time of a crowd depended on where the
exit was drawn, by a factor of up to four, and 12 cm changed it by up to 20%.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
| --- | --- |
| Move the exit 1 m behind the opening, with a stub of floor | A thin exit on an inner wall has no space behind it. People would walk where the plan has no floor, and a lone walker would leave 0.75 s late. |
| Leavers keep walking as bodies after they are counted | It needs the same floor, and an entity that is counted but still present in every tally, frame and query. |
| **A flow limit at the opening, equal to the doorway's own capacity** | Chosen. It reuses the permits of doors, and changes neither the geometry nor the meaning of a count. |

The price is a fitted formula, `world/opening_flow.h`, which must follow the movement rules. `tests/unit/doors/exit_opening_test.cpp`
compares it with an exit 1 m behind the doorway, and so fails when they drift apart.

## Results

Seconds for 150 people per metre of width, one seed. The position is that of the exit's front, from the front of the wall.

| Drawing | 1 m wide, before | After | 2 m wide, before | After |
| --- | --- | --- | --- | --- |
| In a passage, 1 m behind | 78 | 78 | 79 | 79 |
| 0.5 m behind | 75 | 75 | 74 | 74 |
| 0.3 m behind | 71 | 81 | 68 | 80 |
| At the front | 58 | 81 | 59 | 80 |
| 0.3 m into the room | 33 | 83 | 42 | 80 |
| The same, 1 m wider than the doorway | 22 | 81 | 31 | 81 |
| 0.3 m deep along a wall | 34 | 82 | 38 | 82 |

In 200 random plans, an exit that is off by up to 12 cm changes the time by at most 9.2%, and by over 8% in one.

## What each part gains

- **A share of the permits for each person.** The capacity depends on the crowd: with the exit 2 m behind a 1 m doorway, 150
  people need 131, 95, 78 and 75 s at 0.5, 0.8, 1.3 and 2 m/s, and 140 s with a radius of 0.25 m. An exit along the wall now gives 125,
  94, 82, 76 and 141 s; it gave 66, 44, 32, 28 and 71 s. A limit from the mean of the scenario would be wrong at an exit that one group uses.
- **The limit on the exit's border, or on the back of the wall.** On the front of a 0.7 m doorway, those without a permit blocked
  those with one: 93 s for 81 s. More permits made that worse, up to 104 s. Behind the mouth people are in file: 83 s.
- **The depth from the front of the wall.** Both faces of a wall are gaps of one width. Measured from the back, an exit 0.5 m into the
  room was off by 29 to 40%.
- **No doorway where agents come from both sides.** An exit in a stadium's aisle got the capacity of the 0.5 m row of seats behind it.
- **Only the usable part of a border, as a portal of its own.** An exit 4 cm through a long wall has a 9 m portal that bodies cross
  only at the doorway. Its whole length made it too wide for a limit; with the limit, routes to the wall beside the doorway gave 120 s for 80 s.

## What remains

- An exit that is 1 m deep is an area, so the time must fall somewhere between the two: it does so from 0.5 to 0.9 m, by up to 16%
  per 5 cm. A longer ramp would limit every box of 1 m against a wall.
- A jamb must turn by over 45 degrees within 0.5 m, so a funnel gets no limit.
- RiMEA 12 (a) expects a near goal to shorten the time, which is this very effect. The case now runs both ways.
