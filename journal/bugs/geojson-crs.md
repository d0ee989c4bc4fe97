# A GIS took the metres of a GeoJSON export for degrees

- **Found by:** the clients tester (a model).
- **How it showed:** GDAL read the export of a scenario with `crs: EPSG:25832` as WGS 84.
- **Cause:** A run did not store the scenario's projection.
- **Fix:** The catalog holds its EPSG code, and the export names it in `crs`.
- **Test:** `test_geojson_names_the_projection_of_the_scenario`.
- **Cost:** Such a run has catalog version 3, which earlier releases do not read.
