# V3: five random road networks took up to twice the time of 4fdbb1b

**Fixed** by the [network of continuous lanes](../road-network.md). Links and their absorption are gone. A grid that is one junction is still slower than one with longer streets.

**Found by** the model tester (a model). The times are the ranges over eight seeds, in seconds.

| Network | 4fdbb1b | aadc700 | Now | Cause |
| --- | --- | --- | --- | --- |
| Grid with three equal routes | 92 to 102 | 148 to 163 | 101 to 103 | A join tipped the tie to a route along short roads, which takes 154 s in 4fdbb1b too. Fixed with [R9](R9-short-roads.md) |
| Fork into a chain of slow, short roads | 1,099 | 1,383 to 1,403 | 1,098 to 1,099 | The queue on the short links sent 42 of 200 cars on a route of 11 minutes. Fixed with R9 |
| Fork with closures of 20 and 100 s | 177 to 178 | 176 to 219 | 176 to 219 | It varies with the seed, and the best seeds are equal. The cause of the spread was not isolated |
| Fork with a closure of 1 s | 281 to 282 | 580 to 581 | 580 to 581 | That closure comes 8 s after another ends, whose link the table still shows as blocked, so one car takes the third route. Without it: 280 s |
| Dense grid that is one junction | 119 | 197 to 205 | 169 to 189 | Waiting births divert to a far exit, and the junction has absorbed short links. Without the absorption: 136 to 184 s |

- **Test.** `ShortRoads.JoiningAShortRoadToItsNeighborDoesNotSlowAGrid`.
- **No fix is left for the fourth.** Ignoring blocked links after any opening would trap vehicles for good behind a blockage that lasts, to save one a detour.
- **The fifth stays.** A third or two thirds of the births' tolerance for detours gave 158 to 196 s, and was not kept. Undoing the absorption restores a worse bug, V2.
- **Expected failures.** `KnownIssueTest.VehiclesUseALinkAsSoonAsItsBlockageEnds` shows the fourth: 5 of 30 cars take the detour.
  `ADenseGridIsNoSlowerThanOneWithLongerStreets` is a grid like the fifth, and passes since the fix of [F7](F7-junctions-halve-capacity.md).
