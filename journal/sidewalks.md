# Sidewalks

## Problem

Routes cut across the carriageway at every bend, and groups started in the lanes. Six walkers a minute raised the last car's time on a bent street from
1,250 to 2,180 s, and 20 residents beside mapped sidewalks from 187 to 454 s. On Monaco, 42% of the positions of a thin crowd were in a lane.

## Options

| Option | Why not, or why |
| --- | --- |
| Kerbs in the mesh, and a cost for the cells under lanes; not built | Every kerb becomes a gate, no portal spans a street as its cross-section, and a crowd needs a second set of costs to fill the street |
| Kerb nodes in the patches' visibility graphs; not built | A large world has one anchor per gate, so its searches know no sides. Two anchors quadruple the matrices |
| Sliding along the kerb while that lowers the route's cost; not built | The outside of a bend raises the cost, so walkers would still cross at each |
| **A graph of kerb lines, searched 60 m ahead with the route's cost as the estimate** | The mesh, the passages and the searches per destination stay as they are, and a crowd simply does not use it |

A walk's value is its cost up to the horizon plus three times what remains. That falls along a walk and along the route, so the two cannot form a cycle in theory.

## What failed

- In practice 2 of 14 random layouts kept one walker circling. The straight way to the next node cost more than the link that the walker had just left by a few
  centimetres, or a closed door's end was beside the link. Walkers near a link now pay its cost, and walks keep clear of door ends. Against unknown cycles, a second reversal
  within 51 s suspends the search for the rest of that period; 0.2% of Monaco's samples are in that state.
- Aiming at the line 0.4 m from the kerb let the heading's tolerance carry walkers 10 cm into the lane. They now aim at least 30% into the spare width.

## A footway beside a road without sidewalks

The search does not see it, so such a carriageway has a cost factor. A crowd of 1,200 on a road with a footway of 2 m took 421 s without the factor, and 460, 476, 519 and
645 s with 1.25, 1.6, 2 and 3. A factor of 1.25 alone left 12 to 19% of a thin crowd's positions in the lanes, where it cut the corner of a bend, so entering the carriageway costs 15 m too.
With that, the crowd takes 485 s at 1.25, and 431 s at 1.15, which is used.

## Results

One run each on a loaded machine; the maps are from `import osm --agents 20000` of commit eac698f. The rows on maps predate the cost factor.

| Quantity | Before | After |
| --- | --- | --- |
| Last car on the bent street; beside the mapped sidewalks | 2,180 s; 454 s | 1,248 s; 186 s |
| Monaco, positions in a lane from 90 to 300 s, crossings included | 42% | 2.5% |
| Monaco on foot: median, 95%, last | 3,441, 7,478, 11,771 s | 3,703, 7,710, 12,187 s |
| The same, CPU time | 517 s | 709 s |
| `throng check`, CPU time: Monaco; Porto Alegre | 3.7 s; 8.5 s | 4.0 s; 10.3 s |
| Two crowds of 900 to 1,500 in a bent street | 316 s; 221 s | 321 s; 228 s |

Monaco has 77,000 nodes and 177,000 links. The search and its queries were about 15% of the profile, at 1.6 times as many revisions as now. Dense crowds skip it.
