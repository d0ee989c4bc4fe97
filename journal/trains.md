# Trains, and step-free routes

## Problem

A train was an exit that events opened and closed. Between trains everybody took the street exit, and the run reported success. Each event also solved the routes again.
Wheelchair users took the stairs, since a profile could not exclude a connector.

## A train is two token buckets

The doors are the exit's flow limit, which serves only during the dwell. The seats are its capacity, whose counters all return to their initial tokens in the step of
an arrival. That needs no message, so it is exact on any partition. Routes see an open exit with the mean capacity, and nothing is solved again.

| Detail | Reason |
| --- | --- |
| The doors shut one step before the capacity does | A ticket comes in the step after the crossing. The last person would otherwise wait in the door of a train that has room |
| A door grants nothing while somebody stands in it without a ticket | A door cannot know that the train is full, because the tokens may be 200 m away. Its area would otherwise fill with people |
| A spawn point is due for the whole alighting, and paces its own births | The neighbour grid omits spawn points that are not due, and the door has to see it in order to wait |
| The first arrival comes from the run's definition, not from the world | A variant that moves it is then a fork |

The plan had a new rule by which a queuing pedestrian stands 0.6 m behind the next. It was not built: the queues at stated flow limits already stop pressing at 4 to 5 persons/m².
8,030 people on 200 m by 20 m gave seven loads of 1,000, then 992 and 38. The queue table spread them over the 16 doors, with no rule for platforms. Of 1,500 who start
on the first 60 of 200 m, the first train took 989.

## Alighting into a waiting crowd

This was the main risk, and the first version failed. The table has the loads of the first three trains. Each has four doors of 1.4 m, a dwell of 60 s and room for 250. The rows add up; one seed each.

| Rules | 1,000 wait on 50 m by 10 m, 25 alight | The same, doors in recesses | 800 wait on 50 m by 5 m, 60 alight |
| --- | --- | --- | --- |
| Births in the door, which waits for them and for those still in it | 130, 121, 100 | 157, 95, 95 | 104, 127, 66 |
| Those who cross a waiting crowd are dominant, and the crowd has no rank | 140, 99, 69 | 202, 250, 160 | 106, 135, 140 |
| Those who wait clear a due spawn point, and the door waits only for births | 250, 250, 250 | 250, 250, 250 | 205, 220, 226 |

With the first rules, up to 69 of those who had alighted were still on the platform minutes later, and some births came 100 s after the train had left. The right of way
emptied the platform within two minutes, but did little for the loads: the crowd stood on the line of the door, and a birth only evicted people who stand, not those who queue.
The two changes of the last row were measured only together. The doors of the third case could pass 276.

A wrong guess: a wider clear space in front of the door would help. Margins of 0.3 and 0.6 m gave the same loads as the ordinary 0.06 m, within 10%, so there is none.

Crossing a long crowd is still slow. With 8,030 waiting on 200 m, about half of 100 who alight have not reached the end of the platform after 180 s.

## Step-free routes

One bit of a route's target forbids the gates onto stairs and escalators; the bit of a gate shares a word with its penalty, so the graph has the same size. Routes alone
would let a crowd push somebody onto the stairs, from where the shortest way is down. So the step refuses that portal too.

That caused a new jam. Ten trapped wheelchair users were pushed against the entries, could not give way forwards, and held up 32 of 250 walkers for good.
A trapped step-free pedestrian now moves along the entry to its nearer end, and all 250 leave.

The import does not mark other ways with `wheelchair=no`. The only obstacle that the format has for it is a flight of stairs, which would slow everybody.
