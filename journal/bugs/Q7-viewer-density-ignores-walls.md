# Q7: the viewer showed down to half the report's density beside walls

- **Found by:** the clients tester (a model).
- **How it showed:** A corridor whose cells exceeded 4 persons/m² was drawn as "up to 4".
- **Cause:** The viewer divided a cell's count by the whole cell.
- **Fix:** The view server measures each sample with the report's code, and the viewer draws those densities.
- **Cost:** The server measures the area of each occupied cell for each frame.
- **Test:** `test_density_is_per_walkable_area`, in Chromium.
