"""Writes GIS files with GDAL's programs, so that tests read them as real tools save them."""

import json
import subprocess


def make_rectangle(x0, y0, x1, y1):
    return [[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]


def make_feature(*polygons, **properties):
    geometry = {"type": "MultiPolygon", "coordinates": polygons} if polygons else None
    return {"type": "Feature", "properties": properties, "geometry": geometry}


def write_geojson(path, *features):
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return path


def run_gdal(program, *arguments):
    subprocess.run([program, "-q", *map(str, arguments)], check=True)


def convert_features(source, name, *options, crs="EPSG:32722"):
    run_gdal("ogr2ogr", "-a_srs", crs, *options, source.with_name(name), source)
    return source.with_name(name)
