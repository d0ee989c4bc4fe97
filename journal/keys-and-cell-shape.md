# Keys and cell shape

## Problem

A region needs an identity that is stable across epochs, an order in which neighbours stay close, and a shape whose halo
is small. Cities are flat (the benchmark city is 12 km wide and 27 m high) and mostly not walkable.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Cell | Tetrahedra | Not built. A third more surface at equal volume, and the halo test is no longer six comparisons |
| Cell | Cubes at every level | Not built. In a flat world the curve would leave the ground plane and return elsewhere, so a range of it would be disconnected |
| Cell | Four children while wider than high, then eight | Used at first; see [Columns](#columns) |
| Cell | Four children until four times as high as wide, then eight | Chosen |
| Order | Morton | Not built. Its advantage is a cheap key per agent, and no agent's key is ever computed (below) |
| Order | Hilbert | Chosen. The orientation (entry corner, exit axis) carries over from the 2D levels to the 3D ones, so consecutive cells share a face at every world height; a test checks it |
| Key | Curve position and depth as two fields | Needs two comparisons everywhere |
| Key | Ranks, a marker bit, zeros | Chosen. One integer, unique across depths; parent, depth and containment are bit operations |

## Nodes do not use the tree

The first plan was to locate each moved agent by its key. Storing each region's box in the map made that unnecessary: an
agent is tested against the boxes of the few regions that its own can reach. This had three further gains.

- The coordinator clips each box to the floors and lanes in the cell, and omits empty cells, once. A node would otherwise
  search the mesh for every region near its own at every epoch. Separate islands and distant floors are not peers.
- A recovery can start from boxes that are not octree cells, such as the tiles of a reference run.
- Neighbour search is a bounding-box hierarchy over the sorted array, with no case for level differences or corners.

Lanes were first handled by keeping the whole cell, then by bisecting each face against the model's lane test, and
finally by the road footprint's own boxes, which is the least code.

## Columns

The nodes that received more ghosts than they owned were almost all in stadiums and stations. Floors there are 3.5 m apart, but stairs
stretch a region's box to within 3 m of the next floor, so a horizontal cut made that whole floor a ghost. Cells now stay
columns for two more levels. City of 600,000 agents on 120 nodes, medians over 1,500 ticks:

| Cells | Regions | Ghosts per agent | Peers per node | Nodes with more ghosts than entities, mean |
| --- | --- | --- | --- | --- |
| Cubes from 32 m, at least 8 m wide | 2,262 | 0.45 | 7.3 | 1.7 |
| Columns down to 8 m, at least 4 m wide | 1,701 | 0.42 | 6.6 | 1.1 |
| The same, with the least fill and the ghost factor of [placement.md](placement.md#small-nodes), and a newer model | 1,683 | 0.40 | 6.6 | 0.24 |

## Stacked floors

Ten floors 3 m apart with 2 people/m2 on each get 1.4 ghosts per agent between 40 nodes, against 0.35 for the same
crowd on one floor, with cubes and with columns alike. A node's column is about 15 m wide, and the 3 m range also applies vertically, though nobody
sees through a floor. Such cells are now halved between their floors ([ghosts.md](ghosts.md#floors)).
