# Journal

Each file here records one design decision: the problem, the options that were tried with their numbers, the failures and the choice. An entry describes the
code of its time; [docs/](../docs) describes today's. The developers, testers and reviewers that entries name are models.

[bugs/](bugs) has one file per bug. Those that the [known issues](../README.md#known-issues) name are open or have a remainder, and the others are fixed.

| Design note | Subject |
| --- | --- |
| [admission](admission.md) | One admission rule |
| [arithmetic](arithmetic.md) | Arithmetic: the same bits on every processor |
| [baseline](baseline.md) | Baseline |
| [benchmark-city](benchmark-city.md) | The benchmark city |
| [carriers](carriers.md) | Carriers: lifts and shuttle buses |
| [checkpoints](checkpoints.md) | Losing both copies of a region |
| [cluster-id-and-incarnation](cluster-id-and-incarnation.md) | A cluster ID, an incarnation, and one way to recover |
| [commit-gaps](commit-gaps.md) | Commit gaps on 25 machines |
| [commit](commit.md) | Commit |
| [committed-count](committed-count.md) | The committed count of a run directory has one writer |
| [committed-step](committed-step.md) | The committed step outside the model |
| [concurrent-ci](concurrent-ci.md) | The stages of CI run side by side |
| [concurrent-runs](concurrent-runs.md) | Concurrent runs |
| [congestion-tables](congestion-tables.md) | Congestion tables on the cluster |
| [console](console.md) | The console |
| [contraflow](contraflow.md) | Contraflow as a second road network |
| [control-path](control-path.md) | The structure of the control path, and what its tests reach |
| [coordinator-load](coordinator-load.md) | The leader's load at 1,000 nodes |
| [deferred-features](deferred-features.md) | The speed work without the features |
| [delta-format](delta-format.md) | Delta format |
| [distributed-routes](distributed-routes.md) | Each destination is solved on one node |
| [district-check](district-check.md) | The independent check of districts |
| [doors](doors.md) | Doors beside the mesh |
| [etcd-membership](etcd-membership.md) | When an etcd member is replaced |
| [etcd-state-layout](etcd-state-layout.md) | A small leader key that fences one key per run |
| [exit-capacity](exit-capacity.md) | Exits with a capacity |
| [exit-openings](exit-openings.md) | The capacity of a doorway at an exit |
| [failed-fsync](failed-fsync.md) | Frames whose fsync failed |
| [fast-commits](fast-commits.md) | Commits at 1,000 ticks per second |
| [first-release-scaling](first-release-scaling.md) | Scaling of the first release |
| [fork-references](fork-references.md) | Holders keep references to forks |
| [fuzzing](fuzzing.md) | Fuzzing the parsers |
| [geometry-input](geometry-input.md) | Declared coordinate systems, and the limits of input |
| [ghosts](ghosts.md) | Ghosts |
| [goals](goals.md) | Goals on one machine, and where the first release stood |
| [hazards](hazards.md) | Hazards that catch and block |
| [households](households.md) | Households at origins, counted as persons |
| [http-server](http-server.md) | The HTTP server and the leader's memory |
| [hysteresis](hysteresis.md) | Hysteresis of splits and merges |
| [imbalance](imbalance.md) | Why one node takes twice the mean |
| [import-boundary-exits](import-boundary-exits.md) | Where an extract without bounds was cut |
| [import-driving-side](import-driving-side.md) | The driving side of an imported map |
| [independent-check](independent-check.md) | The independent check |
| [keys-and-cell-shape](keys-and-cell-shape.md) | Keys and cell shape |
| [large-runs](large-runs.md) | What grows with nodes and ticks in a run of 30 million |
| [long-runs](long-runs.md) | Commands on long runs, and comparing large ones |
| [loosened-tests](loosened-tests.md) | Tests that were loosened after a failing run |
| [lost-responses](lost-responses.md) | Responses on stale streams |
| [map-floors](map-floors.md) | Floors, capacities and exits from OpenStreetMap |
| [mesh](mesh.md) | The mesh |
| [metro](metro.md) | The benchmark metro |
| [model-version](model-version.md) | The model version |
| [monaco-study](monaco-study.md) | A closure study of Monaco |
| [node-step](node-step.md) | The step on a node |
| [notice](notice.md) | Nodes that leave, and surplus copies |
| [origins](origins.md) | People who wait indoors |
| [pair-terms](pair-terms.md) | Cheaper pair terms |
| [pedestrian-rules](pedestrian-rules.md) | Pedestrian rules: door flow, jams and stored bytes |
| [pipeline](pipeline.md) | A node's execution path: overlap, wake-ups and packets |
| [placement-of-agents](placement-of-agents.md) | Placement of agents |
| [placement-search](placement-search.md) | Placement by a search on the regions' graph |
| [placement](placement.md) | Placement of regions |
| [polygon-repair](polygon-repair.md) | Repairing polygons |
| [queue-returns](queue-returns.md) | Routes that lead back to the queue |
| [reads](reads.md) | Reads under load, and a flat coordinator |
| [recovery](recovery.md) | Recovery |
| [release-review](release-review.md) | Release review of the code |
| [replay-deltas](replay-deltas.md) | State deltas or replay |
| [retention](retention.md) | Retention |
| [road-network](road-network.md) | A road network of continuous lanes |
| [road-results](road-results.md) | Results for roads and areas |
| [rounds-on-machines](rounds-on-machines.md) | Rounds and divided searches on 64 machines |
| [rounds](rounds.md) | Rounds: one exchange per k ticks |
| [route-choice](route-choice.md) | Pedestrian route choice by queues |
| [routing](routing.md) | Pedestrian routing |
| [run-exclusions](run-exclusions.md) | Faults of a node, exclusions of a run, and a memory budget |
| [run-inputs](run-inputs.md) | Where a run's inputs live, and how they are deleted |
| [run-transfer](run-transfer.md) | Download and upload |
| [scale-out](scale-out.md) | Scaling out to 1,000 nodes |
| [sidewalks](sidewalks.md) | Sidewalks |
| [slow-nodes](slow-nodes.md) | Slow links and disks |
| [stall-detection](stall-detection.md) | Ending a run in which nobody makes progress |
| [step-kernel](step-kernel.md) | The step kernel |
| [study-verdict](study-verdict.md) | The verdict and the ranking of a study |
| [subsystems](subsystems.md) | Extension points of the model and of the scenario parser |
| [thin-crowds](thin-crowds.md) | Thin crowds and people who wait |
| [thinned-ticks](thinned-ticks.md) | Recomputing thinned ticks |
| [time-trace](time-trace.md) | Where the time goes |
| [trains](trains.md) | Trains, and step-free routes |
| [transport](transport.md) | Sockets, etcd and access around the protocol |
| [variants](variants.md) | Starts, patches and studies of several worlds |
| [vehicle-crossings](vehicle-crossings.md) | Crossings with one decision per second |
| [vehicle-detours](vehicle-detours.md) | Walking round a standing vehicle |
| [vehicle-driving](vehicle-driving.md) | The driving rules: one decision per second, grants and parking |
| [vehicle-motion](vehicle-motion.md) | Cheap cars: linear motion between decisions |
| [vehicle-route-detours](vehicle-route-detours.md) | Vehicle routes: hysteresis and a limit on detours |
| [vehicle-route-search](vehicle-route-search.md) | Vehicle routes: a hierarchy for many destinations, buckets for a few |
| [vehicle-routes](vehicle-routes.md) | Vehicles: capacities, route choice and exits |
| [vehicles](vehicles.md) | Vehicles: junctions, gridlock and crossings |
| [viewer-and-pages](viewer-and-pages.md) | A viewer that explains, and pages that answer |
| [waits-and-expected-nodes](waits-and-expected-nodes.md) | Waits that name their nodes, and the nodes that a leader expects |
| [whole-run-step](whole-run-step.md) | The step over a whole evacuation |
| [wide-checkpoints](wide-checkpoints.md) | The loss of a third of the machines, without labels |
| [world-sized-costs](world-sized-costs.md) | What grows with the world or the ticks in a whole evacuation |
| [zones](zones.md) | Zones |
