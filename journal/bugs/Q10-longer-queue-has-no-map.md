# Q10: a comparison omitted the maps of a floor whose queue only lasted longer

- **Found by:** the clients tester (a model), by reading.
- **How it showed:** A floor with equal peak densities in both runs had no maps, even with a worsened location on it.
- **Cause:** Floors and detail maps were selected by the change of the peak density alone.
- **Fix:** They are selected by the changes of both the peak density and the crowded person-seconds.
- **Test:** `test_a_floor_whose_crowd_only_stays_longer_has_maps`.
