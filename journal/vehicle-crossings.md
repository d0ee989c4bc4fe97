# Crossings with one decision per second

## Problem

A vehicle read pedestrians in every tick, up to 41 m away, and a pedestrian read that vehicle in the next. With a halo that is stepped for ten ticks,
84 of 870 boxes then differed from the reference. A vehicle must read pedestrians only at its decision, and still overlap nobody.

## The step from the decision tick

In that step both sides act on the same old state: the vehicle chooses its second of travel while a pedestrian steps into it.

| Option | Result |
| --- | --- |
| The vehicle grows every pedestrian by one step | Reasoned, not built: one who waits at the edge of the claim is within the grown body, so every passing vehicle stops dead |
| Pedestrians keep one step further away, with a second, inner boundary | Reasoned, not built: it narrows each gap beside a vehicle by 0.24 m, and runners need more than the lane |
| A guard | Kept. In that step no pedestrian enters the longest travel that the vehicle can choose on the path that it has. Only beyond the guard, which means after a new grant, a lane change or a birth, does the vehicle grow pedestrians by a step |

A vehicle that stands behind another has no guard, or a crowd could not pass through a queue. Births on lanes, and steps into the footprint from above or below, wait for one tick.

The stall count is now in seconds, so one byte holds the whole escalation. Trapped vehicles park, so the 90 lines that detected a trapped vehicle that seals a passage are gone.

## Faults found by the seeded tests

| Symptom | Cause | Fix |
| --- | --- | --- |
| 30 cars needed over 600 s for a narrow section with a stream of pedestrians; 377 s before | Pedestrians slipped between two vehicles towards the closed section, and then stood in the lane as if they were crossing it. The first guess, that vehicles yielded in their own phase, was true but gained little | In that phase a vehicle claims from 8 m before its braking distance, and nobody there counts as crossing: about 170 s |
| Parked vehicles never re-entered | One that pedestrians blocked lost to its rival, which reset its stall count; the two took turns | A blocked insertion keeps winning until it has exhausted its escalation |
| Strip seed 117 never ended | The body of a waiting birth closed the strip's only mouth, just outside the section | A waiting birth takes no space while its claim pauses |

Afterwards 2,000 strips from seed 100 all finished, 2 with the last resort (before: 10 of 8,000). Of 500 gated strips, 100 squares and 60 crosswalks, none needed it (before: 5 and 2 of 500, and none).

A vehicle yielded to anybody within 1.75 m of the middle of its lane, also on the edge of a sidewalk. It now yields only to one who heads across.

## Ranges

One range for the whole world added the fastest road, the longest narrow section and the largest displacement. Each street, origin and section now has a zone with its own range.
In Porto Alegre, the median half side of the box in which a point on a lane reads vehicles fell from 231 to 151 m. The rest is the range among vehicles.
