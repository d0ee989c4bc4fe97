# The speed work without the features

## Problem

Two submissions after ea1c0f74 were refused, each for one test that fails at times. They held the speed work for 400 machines, several fixes, and features that a bug round
must not add. Their commits were lost; only the last tree remained, which is commit **d0949bd0**. Commit IDs in the journal entries of that work name the lost commits.

## Options

| Option | Outcome |
| --- | --- |
| Start from ea1c0f74 | Loses the whole job of 30 M in 22 minutes, and every fix would be made on the slower system |
| Remove one feature per commit | Without the history, the features share most hunks of `Population`, `Catalog`, the tallies and the vehicles' births |
| **Decide each hunk of the difference from ea1c0f74** | Chosen. One commit, "Remove districts, transit and the console from the code", and one for the documents |

After the removal, the three examples, a metro of 30,000, a city of 40,000 and Monaco with 2,000 cars had the digests of d0949bd0 for 1,500 ticks, and all 1,567 C++ tests passed.
The only new interface is the environment variable `THRONG_TRACE_DIR`, which [the tables of where the time goes](time-trace.md) need.

## Restoring a feature

`git revert` of the two removals restores all of them. For one, `git checkout d0949bd0 -- PATH` its own files below, with its tests and its page in `docs/`, and take its hunks of shared files
from `git diff ea1c0f74 d0949bd0`. All but the last three need the keyed counts of `src/entity/tally*`, `RunDefinition::start_ticks` or catalog 4. No release has stored catalog 4 or 5.

| Feature | Own files under `src/` | Journal | Bugs that it had |
| --- | --- | --- | --- |
| Households, census, evacuation zones, parking, `import --clip` | `*/households`, `scenario/census`, `model/exits/exit_parking.*`, `model/vehicle/parking_admission.*` | [households](households.md), [district-check](district-check.md) | The district took 124 to 129 s, against a target of 120 |
| Hazards | `*/hazards`, `world/hazard*` | [hazards](hazards.md) | A car whose front is in a junction drives on into a blocking hazard, in 1 of 200 seeds |
| Measurements, road results, `series`, GeoPackage export | `*/measurements`, `query/series`, `exporter/geopackage`, `storage/road_samples.*` | [road-results](road-results.md) | |
| Variants, `base`, contraflow | `world/variants.*`, `compiler/roads/{contraflow,network}_*`, `model/vehicle/network_transfer.*` | [variants](variants.md), [contraflow](contraflow.md) | |
| Trains and step-free routes | `model/trains`, `world/trains.h` | [trains](trains.md) | The stadium took 1,128 s, against 1,100. No measurement validates alighting through a crowd |
| Shuttles and lifts | `*/carriers`, `routing/{lift_routes,carrier_decision}.*` | [carriers](carriers.md) | Trapped pedestrians can block a bus. Buses have the size of cars |
| Shapefiles and GeoPackages as input | `scenario/features`, `scenario/projection_fingerprints.h` | `journal/geometry-input.md` of d0949bd0 | |
| The console, the viewer's inspector, pages that name locations | `cli/console`, `cli/viewer_*`, `report/{findings,location_names,map_*}.*`, and `viewer/` | [console](console.md), [viewer-and-pages](viewer-and-pages.md) | The expected end is too early for long tails. Only Chromium was tested |
| `report --wait`, `compare --wait` | `cli/run_follower.*`, `report/density_reducer.*`, `query/sample_reader.*` | [world-sized-costs](world-sized-costs.md) | |

`--wait` is speed work, but a new option. Without it, `compare` reduces the densities after the last tick again. Two improvements left with the pages and the viewer:
the null `peak_time` of a location whose peak precedes the first difference, and the fill by trapezoids that halved the time to open a large city.

## The other bugs of that work

| Bug | State |
| --- | --- |
| `cluster up` skipped a process that was exiting | Its fix stays, and is [completed](bugs/CI1-up-skips-exiting-process.md) |
| The planner gave 20 M agents to one node, at 6.8 ticks/s | Its fix stays: `RoundPlannerTest.OneVerySlowNodeDoesNotMoveAllRegionsToASingleOwner` |
| [A repaired retained tick on one host](bugs/repair-splits-retained-frame.md), [a status confirmed without a run](bugs/confirmed-before-cluster-id.md), [a host in two domains](bugs/host-in-two-domains.md), [a neighbour quarantined first](bugs/neighbour-quarantined-first.md), a download during a recomputation | Their fixes and tests stay |
| [Refills that do not combine](bugs/refills-with-different-snapshots.md) | Its fix stays. Two cases remain in the known issues |
| The last 15 agents of the metro of 30 M | Very probably F1, whose fix has not run at that size |
| [Two cluster IDs](bugs/two-cluster-ids.md), a full queue that starves drains, [a door wider than its stairs](bugs/door-beside-stairs.md), [a bystander who blocks a car](bugs/bystander-blocks-car-insertion.md) | They do not depend on a feature. The README's known issues have those that are open |
| A paused coordinator that vanished in one recording | Not seen again; the cause is unknown |
