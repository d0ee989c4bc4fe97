# Where an extract without bounds was cut

## Problem

Without bounds, the import made exits of the dead ends within 2% of the diagonal from the convex hull of the ways, which it
sampled in 32 directions. Extracts keep whole ways, so one long way moves the hull: a grid of 6 x 6 streets with one way of 2 km
had 16 of 24 exits. A grid rotated by 28 degrees had 22 of 26, because no sampled direction was normal to its sides. Porto Alegre
had 90 exits: none in the western half of its northern side, and almost none in 9 km of its eastern side.

## Options

Only the last was built. The others were rejected by reasoning on a plot of Porto Alegre.

| Option | Fault |
| --- | --- |
| Exact convex hull | Fixes the rotation only |
| Dead ends in the outer face of the street graph, or on a concave hull | Every cul-de-sac on a coast or a hillside becomes an exit, which shortens the evacuation |
| Dead ends outside the hull of the junctions | Dual carriageways have junctions up to 1 km beyond the cut |
| An empty cone ahead of the dead end | The longer neighbours of a short end block its cone |
| In each direction, the maximum over the ways of the minimum over their nodes | Chosen |

An extract holds the ways with a node inside the region. So the region reaches at least to that maximum, and short ways at the
border bring it close. In oblique directions, the line of a grid of long ways lies deep inside, so a dead end also needs a ray
that meets no street. That excludes every cul-de-sac inside a block.

## Results

Porto Alegre has 159 exits, along all four sides of the box that it was cut from. Some dead ends inside the box are no
longer exits. The two grids have all their exits, as have 150 random grids with overhangs of 25 m to 2 km (`OsmBoundaryTest`).
The four other extracts that were tried have valid bounds, and keep their exits. A harbour whose bounds are wrong has 24 for 8.

## Wrong guesses

- Paths cannot follow the rule of streets: the outermost way in any direction has an end beyond the line, and at a coast that is a path or a pier.
  A path needs three streets that leave in the same direction.
- In a map of five ways, a spur of 39 m at the central crossing lies beyond the line. So fewer than six ways use their hull.
