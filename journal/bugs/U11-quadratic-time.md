# Inputs within the limits appeared to hang

- **Found by:** the input tester (a model).
- **Symptom:** `check` of 10,000 sources on one platform, or of 100,000 coincident positions, was stopped after 22 s. `import --population`
  took time in areas times map size.
- **Cause:** The packer searched a list of active sources at each span, enumerated all pairs of their boxes, and tried 24 grids for each
  infeasible period. The overlap check visited every overlapping pair. The import overlaid the whole floor for each area.
- **Fix:** The list has an index, equal boxes count once, and a period is abandoned after three grids that each leave over 256 sources out.
  The overlap check ends after 1,000 faults. The import overlays only the tiles near an area. The 10,000 sources take 4.4 CPU seconds, and
  200,000 positions 0.9 s; 160 and 1,600 blocks take 0.5 and 6.8 s.
- **Cost:** Overlaps beyond the first 1,000 of a level are not counted.
- **Test:** `Placement.SearchForOverlapsIsBounded`. The times have no test, because it would depend on the machine.
- **Fixed later:** On a loaded machine, 1,600 blocks took 7.3 to 8.6 CPU seconds, and up to 30 times as long as 160. Confined to four cores, grids of 169, 1,600 and
  6,400 blocks took 0.48, 3.6 and 15.6 s, which is linear. Cutting the floor into tiles was 45% of that: it ran twice, with a union at every level.
  It now runs once, and unites only the tiles and nearly empty boxes. With origins, no area is compared with its neighbours. The grids take 0.30, 2.3 and 9.8 s.
