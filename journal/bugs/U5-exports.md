# Exports had the wrong agents or times, could not be loaded, or filled the disk

- **Found by:** the clients tester (a model).
- **How it showed:** `--level` exported people on a ramp at that elevation. `--from 45 --every 50` shifted all JuPedSim times by 4.5 s. PedPy refused
  an export without rows. A GeoJSON export of one tick took 87% of the free space.
- **Cause:** The level was selected by elevation alone. A frame is a tick divided by the interval. Nothing counted the rows. The size estimate omitted
  a feature's properties.
- **Fix:** Pedestrians must lie in the level's area. The two JuPedSim cases are refused with their cause, because the format cannot hold them. The
  estimate counts each new trajectory.
- **Test:** `test_level_excludes_a_ramp_at_its_elevation`, `test_jupedsim_export_refuses_what_its_reader_would_misread`,
  `test_geojson_export_of_one_tick_counts_the_properties_of_each_feature`.
