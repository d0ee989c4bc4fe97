# Declared coordinate systems, and the limits of input

**Problem.** Only Web Mercator was recognised. A GeoJSON room of 200 m² in EPSG:2263 (US feet) was read as 2,153 m², and in
EPSG:3395 as 538 m², without a word. A file past the vertex limit was refused after 89 s.

## Which systems to accept

| Option | Verdict |
| --- | --- |
| Reproject with PROJ | It needs its database at run time, and loads 32 more shared libraries ([reads.md](reads.md)). Inline geometry beside a file in feet would still be ambiguous |
| Scale feet to metres | Results would be printed in other coordinates than the user's, unless the stored catalog changed |
| A list of systems to refuse | Every system that it lacks is a wrong answer. That was the fault |
| A list of systems to accept | **Chosen.** An unknown system is refused, with the command that converts it |

A short list, such as UTM and a few national grids, would refuse files that used to work. `metric_crs_codes.h` therefore has all
4,707 codes that this program prints with the EPSG registry v11.022 (IOGP). It rejects 149 systems in metres for their scale, among
them continental ones such as EPSG:3035 and 5070.

```python
import numpy as np
from pyproj import CRS, Proj, database
from pyproj.exceptions import ProjError

for info in database.query_crs_info("EPSG", ["PROJECTED_CRS", "COMPOUND_CRS"], allow_deprecated=True):
    crs = CRS.from_epsg(info.code)
    crs = crs.sub_crs_list[0] if crs.is_compound else crs
    if not crs.is_projected or crs.axis_info[0].unit_name != "metre" or not info.area_of_use:
        continue
    west, south, east, north = info.area_of_use.bounds
    x, y = np.meshgrid(np.linspace(west, east + 360 * (east < west), 5), np.linspace(south, north, 5))
    meridian = np.degrees(crs.prime_meridian.longitude * crs.prime_meridian.unit_conversion_factor)
    try:
        factors = Proj(crs).get_factors(x.ravel() - meridian, y.ravel())
    except ProjError:
        continue
    if np.abs(np.concatenate([factors.tissot_semimajor, factors.tissot_semiminor]) - 1).max() <= 0.01:
        print(info.code)
```

## Refusing early

Vertices were counted as each area was repaired. They are now counted by a scan of the text first, once for each file. CPU seconds
of `check`, one run each on a loaded machine:

| Input | Refused after |
| --- | --- |
| 50 million vertices as WKT; as GeoJSON; inline | 0.9; 1.8; 1.7 |
| 1,000,001 zones | 3.8 |
| A file of 1.1 GiB | 0.02 |
| 999,991 groups | 18.6, because the parser went on after the error. It now stops there |

## Variants of files

210 variants of a CSV, WKT, GeoJSON, GeoJSONL, YAML and JSON file (encodings, line endings, delimiters, stray characters): none was
misread. One ordinary form was refused, a CSV file whose lines end in CR; it is now read.
