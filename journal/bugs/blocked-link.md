# Trapped vehicles kept others from leaving, or from counting as trapped (fixed)

**Fixed** by [parking](../vehicle-driving.md): a vehicle without a route leaves its lane. The rules below are gone, and nearly full cycles empty too.

- **Found by** the developers; all but the first two symptoms with 1,800 random blocks that have one-way feeders and forks, and permanent closures.
- **Symptoms, causes and fixes.**
  1. Of 30 vehicles with an open bypass, 12 queued behind a trapped one. The table showed a queue of one vehicle. It now counts each link's
     immobile vehicles, and a second route search treats the link as closed from the end of their queue on.
  2. Without another route, vehicles circled until the run's `duration`. A vehicle for which that search finds no route now takes another exit, or counts
     as trapped. A table from before the last change of the closures traps nobody, or a run would end just after a road opens.
  3. The flag for immobile was also set on vehicles that later moved: before a closed exit, or with another route. It now lasts.
  4. Blocks with free room stalled. A trapped vehicle whose next link was full chose no turn, so the request to make way ended there. It now waits for that link.
  5. Trapped vehicles that circled to make way for a birth or an entering vehicle left it no gap. They now yield to it.
  6. A trapped vehicle on a one-way road stayed at its first junction, and blocked it, although its closure was far ahead. It now makes way along its route.
- **Result.** Of the 1,800 blocks, 42 ended as `stalled` or at their `duration`, and 3 do now. More vehicles leave in 153 and fewer in 7: a vehicle that has made
  way can fill a cycle or block another fork (20 for 80 at worst; 3 for 40 in one of 154 random grids). The 1,220 without a trapped vehicle keep their times.
- **Cost.** A second route search for each destination while a link is blocked.
- **Tests.** `BlockedLinks.*`, `RoadClosures.VehiclesAvoidALinkThatATrappedOneBlocks` and `ABlockageEndsWhenItsRoadOpens`.
- **Open.** A cycle counts as full when trapped vehicles leave one slot. With two or three, others enter only when these slots meet, which takes minutes or
  never happens: `KnownIssueTest.ARunEndsWhenTrappedVehiclesNearlyFillABlock`. Two such blocks ended as `trapped` after 40 minutes, although two and three
  more vehicles left when a late event kept them going. **Left to try:** let no trapped vehicle enter a cycle, or be born in it, once trapped ones hold half of its slots.
