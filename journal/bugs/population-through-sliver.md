# A block left through the few square metres by which it overlapped a sidewalk

- **Found by:** the clients tester (a model).
- **How it showed:** 2,000 residents took 853 s if their block had a porch of 3 m by 1.5 m on the sidewalk, and 215 s without it.
- **Cause:** An area grew only until it had 2.5 m² of way, whatever its head count.
- **Fix:** It grows until it has 1 m² for three people, which on a street of 10 m is about the wall that its origins need for one birth in 4 s each: 213 s. The summary names
  the areas that grew, and those that lack the room even within 200 m.
- **Cost:** A deliberately small area with over three people per m² of way now spreads by 25 m or more.
- **Test:** `OsmPopulationTest.AreaWithTooLittleWayForItsCountUsesTheWaysAroundIt`.
