# The import refused `.OSM`, and lost the tags of a repeated way

- **Found by:** the clients tester (a model), as leads.
- **Symptom:** A suffix in upper case was refused. A relation's member that Overpass prints without tags, and again with them, was no street.
- **Cause:** libosmium compares suffixes exactly. The first copy of a way won.
- **Fix:** The format comes from the name in lower case. A copy with tags replaces one without.
- **Cost:** Nothing.
- **Test:** `OsmFileTest.SuffixMayBeInUpperCase` and `WayKeepsItsTagsAfterACopyWithoutThem`.
