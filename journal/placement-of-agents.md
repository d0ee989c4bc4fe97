# Placement of agents

## Problem

Up to 30 million bodies must start without overlap, in groups that may share space, at 4 to 6 per m², in aisles of 0.5 m
too. Positions vary with the seed while the world file does not, and a node must create only the agents in its box.

## Options

| Option | Why not, or result |
| --- | --- |
| Random darts at run time | Not built. Random sequential packing jams at a coverage of 0.547, which is 4.35 per m² at a radius of 0.2 m, and each dart depends on all earlier ones, so no box can be created alone. |
| Stored positions | Not built. 240 MB for 30 million, and no variation with the seed. |
| A lattice with a bit mask of slots | Not built. A 0.5 m aisle leaves a band of 0.1 m for centres at a radius of 0.2 m, so a lattice of 0.4 m hits it at a quarter of the density that fits. |
| **Rows that are continuous along their length** | 50 MB for the 27.6 million placed agents of the largest benchmark city. The stadium block `arena.wkt` takes 7 per m² at a radius of 0.15 m, and at most 4.9 at 0.2 m. |

## Design

Groups whose bounding boxes meet share a grid of parallel rows, one diameter plus 3 mm apart. The compiler intersects the
rows with each group's area and the cells, and removes a capsule around each wall. That costs time in proportion to the
perimeter, not the area. The intervals are cut where the set of groups changes, and each group takes the same share of
what is left in each piece, the densest group first. A sparse group uses every k-th row only.

A stored run is a segment and a count, in 28 bytes. At run time the seed distributes the segment's slack between its
agents, and shuffles the groups that share it. So the seed moves agents along rows only, and the count on each segment is
fixed. Movement across rows would have needed a second set of intervals with a larger clearance.

Spawn points are packed the same way, with counts reduced to fit. Spawn points at one position would give birth into each
other, so sources that cannot each have a point take turns by tick.

## Measurements

Agents in each of 18 seat rows of `arena.wkt` at 1 per m² (mean 2.4 to 2.6):

| Variant | Standard deviation | Empty seat rows |
| --- | --- | --- |
| Rows along x, parallel to the seats | 1.74 | 6 |
| Rows at 31°, shares rounded in row order | 1.07 | 0 |
| **Rows at 31°, shares rounded along a Hilbert curve** | 0.83 | 1 |

Other directions are tried when a group does not fit; the tightest cases need rows across the aisle.

## Wrong guesses and limits

- One pitch for the largest radius seemed harmless. Ten wheelchairs (0.45 m) in a hall of 400 m² cut its room from about
  4,300 bodies to 500. When packing fails, the largest bodies are now fixed first and the rest packed around them.
- Connectivity alone was taken as reachability. Routing refuses gaps under a diameter plus 9 cm, and 0.6% of `arena.wkt`
  lies behind such gaps at a radius of 0.2 m, so agents placed there would have been trapped from tick 0.
- The size depends on the length of the runs: 146 MB for 30 million agents at 0.06 per m² between 250,000 buildings,
  and the full 28 bytes per agent when 10,000 groups all share one area.
- Rows are a square packing, 13% less dense than a hexagonal one, so a radius of 0.25 m stopped just short of 4 per m².
  A hexagonal lattice is now the last resort. It is not the default because its positions cannot vary along a row.
