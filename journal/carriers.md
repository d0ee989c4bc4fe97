# Carriers: lifts and shuttle buses

## The problem

A passenger must be in every tick exactly once, on any partition and at every round length. The starting design kept a passenger as a pedestrian without a body,
and let all applicants of a stop read each other over 30 m and reach the same verdict. Rounds were built after that design, and allow neither:

- A pedestrian reads other pedestrians only within 3 m, also at a decision. Only traffic reads them further away.
- A pedestrian moves at most 0.5 m per tick, and the depth of every halo is a multiple of that. A passenger moves 14 m at once at 50 km/h.

## Options

None of the rejected options was built; they were rejected by reading the exchange's code.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is a passenger? | A pedestrian with a flag: a fourth range class in the exchange and the halos, and a mask in every vector kernel | It takes the kind of a vehicle, with a `stage` that no vehicle has. It is then traffic for the exchange and invisible to the pedestrians' code, which changed in one condition |
| Who decides who boards? | The applicants, see above. The bus: it has no 32 free bits for an ID | An entity at the stop, like a signal. Traffic may read wide pedestrians at a decision, and pedestrians may read traffic in any tick, so an invitation takes one second and no new kind of read |
| Is a bus an agent? | An agent of zero persons: every count, report and end condition would have to subtract it | No. It has the kind of a spawn point, and the vehicles' rules recognise its ID |
| Where is a bus's next stop stored? | A vehicle has no free bits | In `cohort`. Each leg is a vehicle flow without vehicles, so routes, closures and contraflow apply unchanged |
| How do routes take a lift? | A connector surface needs an extent in plan. An edge of the route graph would enter passages, tolls and cost slices | The landing is a zone. A step-free pedestrian compares its direct cost with the walk to each landing plus a cost per lift, which a Dijkstra search over the lifts gives once per destination and closure state |
| Who unloads? | The destination as one more stop: all buses would share one person per `boarding_time` | The passengers of each carrier, by their IDs |

An entity changes between the pedestrians' and the traffic's range class only in the step before a decision, which no halo steps. The exchange therefore needed no change, only
the boxes and zones of `CarrierRanges`.

The design let a carrier load only after standing for 2 s, so that its passengers had caught up. That would have made the lift's cycle 64 s, and missed its acceptance value by 6%.
The declared range covers the lag instead.

## Results

| Case | Calculated | Simulated |
| --- | --- | --- |
| 30 wheelchair users in one lift | 870 s | 872 s |
| 240 persons in 2 buses | 1,800 s | 1,813 s |
| 2,400 persons, 20 buses, one stop: the last boarding | 7,197 s or more | 7,216 s |

The golden scenario kept the digest of every tick.

## What failed

- **The waiting time was half of the true one.** It counted those in the landing, and those below a quarter of their free speed. Wheelchairs in a queue jostle faster than that: 6,857 person-seconds
  against 12,600 by hand. Counting everybody within 3 m, and the speed along the heading, gives 12,350.
- **People blocked their own bus.** In 2 of 47 valid random scenarios, a stop's zone covered a junction or a single track, and the run stalled. A waiting zone with `until` ends such a deadlock, and a stop
  never does. The parser now removes the carriageways from a stop's zone. Refusing a zone of which nothing remained refused about half of the random scenarios, most of which had worked,
  so such a zone stays whole with a warning, and could stall a run until vehicles passed through riders (below).
- **A bystander kept a bus from re-entering.** Somebody who stands within a step of its rear prevents a re-entry, but is outside the claim from which people step aside. For buses, the claim now covers
  that margin. It ended 2 of the 5 stalls in 129 seeds; 2 have stops with that warning, and in one, trapped people fill the street. Cars keep the old claim, and so their digests.
- **A crowd that overflowed its stop blocked the buses,** which the acceptance cases missed because their stops were on a square. Of 600 people at a stop on a sidewalk, 400 never left: those outside the zone
  pressed towards it from the carriageway. Letting them stand and board from within 40 m evacuated them in 1,700 to 2,020 s, but not 1,000. Letting a held-up bus also park up to 80 m short gave 1,150 to 1,190 s,
  and 1,700 to 1,800 s for 1,000. 2,000 still stalled the run, because those beyond 40 m pressed on. Pausing everybody behind a full part of the queue, by counts in the congestion table,
  evacuated them in 2,900 to 2,970 s, and 4,000 along 1 km in about 6,500 s. It also cut a district with three such stops from 4,000 to 10,800 s down to 3,380 to 3,580 s.
- **Riders still blocked cars, and the cars blocked the buses.** With 200 cars, 1,500 riders stalled the run, and so did 4,000 without cars. Every step of the escalation assumes that the crowd has room or
  will leave by itself, and riders leave only by bus. A vehicle that has been held up for 30 s now ignores the riders in its next 8 m, at up to 1.2 m/s. `Vehicle::stall` stores that state as 253, since an
  ordinary count restarts with each move. It reads no further entity, so the ranges are unchanged. The 30 s are a choice, and no other value was tried.

  | Case | Before | After |
  | --- | --- | --- |
  | 200 by 12 m: 1,500 riders, 200 cars, 10 buses | Stalled | 2,007 s |
  | The same with 4,000 riders | Not run | 7,733 s |
  | 4,000 riders, 4 buses | Stalled | 5,757 s |
  | 60 by 10 m: 1,000 riders, 50 cars | Stalled | 1,534 s |
  | A stop in a lane of 3 m between walls: 90 riders, 20 cars | Stalled | 1,071 s |

  Local clusters gave the reference's digests in the first and the third case.
- **Passengers without space to alight never counted as trapped,** because only the router sets that flag, and only for pedestrians. With 300 riders, a shelter for 100 and 60 m² at the destination, the run
  ended `stalled` after 2,688 s with 94 of 200 trapped. At each decision and closure change, a blocked passenger now steers a copy of its pedestrian, and is trapped after 30 s without a route. That run ends
  `trapped` after 481 s with 200, and a local cluster gives the reference's digests. The rule reads no other entity, so the ranges are unchanged. A first version stored every passenger's arrival tick, which would
  have changed the digests of all runs with passengers; the timer now starts only without a route. A trapped passenger still makes others step aside, since it delays those with higher IDs.
- **`fork --close` and the report did not know the new closables,** because readers number closables by the catalog's shapes. Each lift and shuttle now has a shape.
- **Legs appeared as empty groups** in reports. The catalog omits them.

## Left open

A vehicle that stops behind another loses its count, so a queue passes through a full street at about one vehicle per 45 s.

Buses have the size of cars. The vehicles' rules accept 12 m, but the compiler only guarantees that 5 m fit on every street, and no test has a longer vehicle.
