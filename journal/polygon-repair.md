# Repairing polygons

**Problem.** CAD and GIS exports have overlapping holes, self-touching rings and floors made of tiles, at up to 2 M vertices.
The first parser used GEOS 3.11: a validity test, then a snap-rounded union or difference where it failed.

Wall time to parse one level of about 2 M vertices and 10,000 groups, on a busy machine, one run each:

| input | GEOS | own overlay |
| --- | --- | --- |
| valid, 202,500 holes, inline WKT | 3.4 s | 6.8 s |
| the same as a GeoJSON file | 5.3 s | 8.0 s |
| the same with a shell of 100,000 vertices | over 120 s | 8.1 s |
| the same with one overlapping hole | over 120 s | 9.3 s |
| 148,500 adjacent tiles, each with a hole | over 120 s | 7.4 s |

GEOS tests each hole against the whole shell, and opens `std::random_device` for each snap-rounded operation, which was over 40% of
the profile.

**Options.** Setting aside the holes that touch nothing and giving GEOS the rest would fix the third and fourth rows, not the
tiles; it was not built. The world compiler already had snap-rounding and a constrained triangulation, so an overlay needed only
a flood fill and a boundary trace. It is twice as slow on valid input, and it is the only path: there is no validity test.

The table's overlay also closed gaps under 1.5 mm. That step was removed afterwards, because it deleted a 1 mm wall before the
compiler could warn about it.

GEOS still buffers and simplifies. Its buffer is quadratic in the holes too, so the map importer works in 500 m tiles:
Monaco went from 10.1 to 2.8 CPU seconds with both changes.
