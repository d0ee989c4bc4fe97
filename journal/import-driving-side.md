# The driving side of an imported map

## Problem

With lanes on the right, the entries of an English roundabout cross its exits: 632 s for the 290 s of its mirror image.

## Options

| Option | Verdict |
| --- | --- |
| A table of countries by coordinates | Needs border polygons, which are outside data |
| The `driving_side` tag | It is on the country's relation, which extracts lack. On a way it marks an exception, so it is evidence of the wrong side |
| The geometry of the roads | Chosen |

A roundabout counts 100 m for each radian that it turns, also where it is mapped as ways of two nodes. A one-way segment counts with its length if the
nearest opposed segment of the same name and class lies within 40 m. Without the name, the one-way streets on both sides of a narrow block would vote at random.

## Results

Five real extracts show the right side, and the mirror images of the three that were tried show the left. A sixth, of a station, has no evidence, and says so.

Signals and signs are mostly mapped at the stop line. The import follows the road in the sign's direction to the junction, instead of taking the nearest one,
which is often behind it. In Porto Alegre, 1,021 junction nodes get a signal, and 320 signals have no junction within 50 m ahead.
