# People who wait indoors

## Problem

Imported residents were a group on the whole street, with a start delay. 52 of 100 stood in a traffic lane and stopped the cars, and each cost a
pedestrian's step for as long as it waited.

## Options

| Option | Verdict |
| --- | --- |
| A group on the sidewalks | They block the sidewalk instead, and still cost a step each |
| An ordinary source on the sidewalks | Its births are evenly spaced, and it has at most 256 points beyond those that its rate needs |
| The import lists points along its streets | Tens of thousands of points in the scenario file, which no longer follow an edit of the area or the count, and nothing for drawn plans |
| A new section for households | It needs modes and census files, which do not exist yet |
| A source with a `departure`, whose origins the compiler puts beside the walls | Chosen. The walls of a street are its frontage, whatever drew them |

An origin names a row, which gives the IDs and the number of its households; the cohort gives the distribution. Today each source is one row of
one-person households. Rows that share a cohort will need no other state. The remaining persons are in the entity, so a stored tick accounts for
everybody without the world file.

The departures are stratified, so they rise with the ID and an origin needs only its next one.

## Results

Nobody starts in a lane. Porto Alegre with 812,000 residents who have not started, in 1,000 ticks of `throng reference` on two threads:

| | CPU per tick | Stored per tick |
| --- | --- | --- |
| Group with `start_delay` | 112 ms | 115 kB |
| Origins | 5.2 ms | 7 kB |

No function takes more than a tenth of the rest: it is the copying, hashing and sorting that every entity costs. [thin-crowds.md](thin-crowds.md) removed the sorting.
