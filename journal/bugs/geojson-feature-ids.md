# GDAL gave exported lines another agent's ID

- **Found by:** the clients tester (a model).
- **How it showed:** With `--box`, `ogr2ogr` to GeoPackage changed the ID of 11 of 43 lines.
- **Cause:** An agent can have several features, and GDAL takes the property `id` as the feature's unique ID if that has none.
- **Fix:** Each feature has its own `id`.
- **Test:** `test_each_geojson_feature_has_its_own_id`.
