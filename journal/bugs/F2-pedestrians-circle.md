# F2: pedestrians circled where passages meet, turned back in a doorway, or oscillated at a side street

- **Found by** the stragglers tester (a model), who also wrote the first three fixes. `ProgressTest` showed the other causes.
- **How it showed.** Far from any queue, a pedestrian stayed near one point until that queue had gone, at any speed.

| Cause | Fix |
| --- | --- |
| The free passage was preferred by 3 m, although the route with tolls came straight back from beyond it | It gets the cost of a reversal instead |
| A diverted walker that drifted into a side street lost `is_diverted`, and steered along the free route | It stays diverted |
| A review cleared `is_diverted` between two equally near exits | It stays diverted until it crosses its passage |
| The way to a passage cut a corner of another room. The walker chose anew there, and the way to that choice cut back. The choices differ because a wait is not its toll | No shortcut enters a third room. A walker that still drifts out steps back, unless a crowd has pushed it |
| The sidewalk search knows no queues. To save a crossing, it turned a walker towards the exit that it had avoided | If the walk's end has longer queues, the search is for the next passage |
| An uninformed walker alternated between two equally far queues, since neither change was a detour | Avoiding a wait of 10 m sets `has_left_queue` too |
| Once back on its free route, such a walker ignored the tolls beyond a neighbouring passage | It counts their excess over the tolls that it ignores on the free route |

- **Rejected.** A rule that the onward cost must fall from passage to passage: a passage can be 128 m long, so that does not hold on a fastest route.
  Counting all tolls beyond a neighbouring passage: two doors before one distant queue would no longer share a crowd.
- **Cost.** In an open area, a diverted walker goes round the corners of its room. A walk along the sidewalks that leaves the route reads two more costs.
- **Test.** `ProgressTest` freezes the queue table of a random, rotated layout, and requires that everybody leaves with at most two U-turns. With the first three fixes alone,
  7 of 300 fields and 3 of 300 street grids failed. With all, none of 800 fields, street grids or grids of halls does.
- **A false alarm.** The tester's script for the side street lists one pedestrian at one of five rotations. That one steps aside for a passer-by and then stands until its `start_delay` ends,
  and the script takes the step for its start.
