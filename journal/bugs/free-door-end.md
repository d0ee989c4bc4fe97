# A walker oscillated for good at the free end of a closed door

- **Found by** a developer (a model), as a delay in one random plan. A fuzzer with a closed door up to 1 m before an exit or a zone then showed that 32 of 3,000
  lone walkers had not left after 200 s, and that 320 took at least 30% and 3 s longer than they do now.
- **Cause.** Routes are for points, and the funnel knew a door's end only where the route bent at it. Once the next port was in sight past the end, the
  walker turned to the nearest part of the border, and its body hit the door. It slid back behind the end, and turned again.
- **Fix.** `avoid_door_end` keeps the body on the side of a free end on which the first leg passes it. All 3,000 leave now, or are trapped as before.
- **Failed.** Ignoring ends beyond the leg's last point left 9 slow walkers in 1,500. Including ends beyond the leg's gate made new ones.
- **The same kind.** Beside a closed leaf, a gap of 0.39 to 0.41 m had a route but no port, since a port kept 0.2 m from both sides. Walkers aimed at a
  point behind the leaf. A port now takes two thirds of that clearance where it finds no more.
- **Tests.** `ClosedDoorEnd.*`.
