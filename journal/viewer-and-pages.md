# A viewer that explains, and pages that answer

Tried as a planner would, the viewer showed dots that could not be asked anything, and the comparison gave its main location as "(59, 1, 0)" on maps without axes.

## Finding one agent

Stored ticks are divided by region, and have no index by ID.

| Option | Cost | Outcome |
| --- | --- | --- |
| Search the entities that the page has loaded | None | Fails above 100,000 agents as soon as a seek moves the agent out of the loaded box |
| An index from ID to region in each tick | Storage in every tick of every run, for one click | Not built |
| The server reads boxes of 32 m, 128 m, ... around the last sighting | One or two small reads while following | Chosen |

The page bounds the radius by 7 m for each tick since the last sighting. An agent exists for one interval of ticks, so after one miss no later tick is searched.
Only a typed ID, or one that is absent, reads the whole world. The trail joins the ticks that were shown: a whole trajectory would cost a read for each tick.

## Hazards

The catalog has a hazard's grid but not its arrival times, which can be 200 million cells. Putting them there would have changed a stored format that every reader
loads. The server reads them from the world file once, and merges cells by their earliest time down to 2,048 across. They become one texture, which a shader compares with
the clock, so a tick costs nothing. The price is that this one layer needs a readable world file.

## The page froze for seconds on the city

A profile put 8.5 s of a loaded machine into three.js's ear clipping, which bridges each of the city's 4,000 holes by a search over
all vertices. It ran again for each change of the closures and of the floor, and a larger polygon was given no fill at all.

| Change | Longest task while the city of 5 M opens |
| --- | --- |
| Ear clipping, with the closures in a layer of their own so that it runs once | 3.7 s in one run |
| A sweep over y that emits trapezoids | 0.65 to 1.8 s in four runs; a single hall takes 0.5 to 1.3 s on that loaded machine |

The trapezoids have the area of their polygons to 2e-13, on the city and on Monaco, with about twice as many triangles. A stencil fill needs no triangles, but was not
tried: the fan of a street network covers the screen hundreds of times in each frame.

## Names and labels

- A location is named by the nearest passage, the zone, the road, or a distance and bearing, in this order. The earlier rule, a passage within 12 m or nothing, named no location
  in a street.
- "Where B is more crowded" gave the time of the cell's peak, which is before the closure if the queue only lasts longer. The time of the greatest excess would need a second pass
  over all samples of both runs. The time is null in that case, and the sentence says that the crowding lasts longer.
- A label takes the cheapest of 32 positions, by the squared colour class of the pixels under it and its distance. The first version gave the lowest class no weight, and
  found room for all 16 stadium gates of Monaco, over the streets, with leaders that met in one pixel. Small shapes that a map cannot tell apart now have no label there, and
  get one in the detail map.
- Shortening long IDs made two read the same. They are letters on the map, and whole below it.
