# R2: a pedestrian froze on a barrier

- **Found by** the planner, input and viewer testers (models).
- **Symptoms.** One person stood for good on an escalator's end, a closed stair's edge or a closing door's line, behind a bollard, or at a
  narrow gap before an exit. The run ended as `stalled` or `trapped`, without an evacuation time.
- **Causes.** A body that left a connector still overlapped its blocked edge, and no step retreated from all pieces of that edge at once.
  A centre on a door's line could be in a cell on the door's other side. Routes knew a gap's width only from a portal that spans it, and
  the border of an exit divides that portal.
- **Fix.** A blocked edge stops only centres, and a connector knows the walls just in front of it. A route from a door's line starts on
  the walker's own side. The compiler adds a portal across each narrow gap that a border crosses.
- **Tests.** The first four of `Barriers.*` in `doors_test`; 400 further seeds of each passed.
