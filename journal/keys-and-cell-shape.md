# Keys and cell shape

## Problem

A region needs an identity that is stable across epochs, an order in which neighbours stay close, and a shape whose halo
is small. Cities are flat (the benchmark city is 12 km wide and 27 m high) and mostly not walkable.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Cell | Tetrahedra | Not built. A third more surface at equal volume, and the halo test is no longer six comparisons |
| Cell | Cubes at every level | Not built. In a flat world the curve would leave the ground plane and return elsewhere, so a range of it would be disconnected |
| Cell | Four children while wider than high, then eight | Chosen |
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

## What this shape does badly

Ten floors 3 m apart with 2 people/m2 on each get 1.4 ghosts per agent between 40 nodes, against 0.35 for the same
crowd on one floor. Cubes cut every floor into small squares, and the 3 m range also applies vertically, though nobody
sees through a floor. Splitting by floor first, with a vertical range only near connectors, should fix both; it was not
built. In the benchmark city, ghosts from another height are 7% of those between nodes.
