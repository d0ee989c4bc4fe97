# One admission rule

## Problem

Permits, permit pools and exit tickets all rationed passage. A permit was issued at a point, reached 1.2 m and lapsed if nobody took
it, so the code estimated where and for whom to issue it: pools that followed the congestion table, shares of two scopes, winners round
corners, masks for limits in series. Three faults remained ([R8](bugs/R8-flow-limits.md), [K27](bugs/K27-exit-depth-and-rounded-jambs.md),
[door-exceeds-limit](bugs/door-exceeds-limit.md)), and each patch had made another plan worse.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
| --- | --- |
| Cross first, and wait beyond the line for a token, as at an exit with a capacity | A deep exit would fill with the queue, and a door would stop nobody |
| Counters on the grid of 1.5 m that exits use | A door of 1 m gets up to six, so the nearest applicant is not the one served, and a tile without a piece of the line starves those who stand in it |
| A pedestrian keeps a token until it crosses | The holder can be behind people who have none, or walk away. That is the lapse again |
| One bucket for all leaves of a row | The near leaf would exceed its own limit, and a group that may use one exit would get the sum |
| **Counters along the line, whose grants last one step** | Chosen. A counter takes unused tokens back and serves the nearest again. Exits with a capacity use the same step without a refill |

## What each part gains

"Rows" is the time of 14 divided openings over that of the undivided ones: 1.2 to 8 m, 2 to 8 leaves, doors and exits, three angles each.

| Part | Without | With |
| --- | --- | --- |
| One bucket for a door's line and the exit's border | 0.708 persons/s at a limit of 0.6 | 0.593 |
| Tokens alone, with leaves that nobody chooses | Rows: mean 1.08 and worst 1.22 with permits | 1.16 and 1.34 |
| The choice of a leaf, at 0.5, 1.5 and 2.5 m of detour per applicant and metre | | Mean 1.03, 1.016; no gain beyond |
| Those who change leaves do not keep their distance | 1.016 | 1.012 |
| Routes see one limit for a whole row | 2 of 80 random rows passed 68 and 83% | All within 5% |
| Another 1.5 s of burst after a shortage | 5 of 80 doors in exits passed 82 to 93% | 1 of 80; 2.5 s gains nothing |
| A refill at 99% | Up to 1.333 persons/(m s) at a limit of 1.33 | At most 1.33 |
| No pressing in the queue of a stated limit | Peaks of 5 to 6.5 persons/m² | 4 to 5, and 1 to 2 s more for a crowd from one side |
| A doorway's limit at any depth | 45, 23 and 20 s at 0.75, 1 and 1.5 m | 80 s for each |

Four exits of 1 m now take 43.1 s, and one of 4 m 42.9 s; they took 51.7 and 43.6 s.

## Wrong guesses

- **A queue at a limit was not denser than at an open doorway.** Both peaked at 6 to 6.5 persons/m² for equal flows: a standing queue reaches the
  model's jam density, and the documented 4.7 is a mean. So conserving tokens changed no density, and the queue needed a rule of its own.
- **A larger standing gap** (0.2 m) left the peaks at 6, because repulsion passes on the push of those behind. Only a forward speed that ends with the
  front weight removes that push. A range of 3 to 4.2 gave peaks lower by 0.25, and cost a crowd from one side 2 s more.
- **Starting the calm state only from long or slowed queues** changed nothing measurable.
- **Rows of exits first got worse** (up to 1.39). The counters on the side between two exits have no applicants, and offered their exit's front as
  a free leaf. Now only the counter nearest to the crossing point speaks for it.
- **A leaf at a jamb was shunned,** which looked like people pushing at the corner. Aiming in front of the leaf did not help by itself. The cause was that
  its fitted line had a limit of 1.329 and its neighbours 1.330, so routes took them for separate passages and led people along the row.

## Three later misses

| Miss | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A door in an exit, with two groups; 300 random plans | The queue of one group blocked a member of the other that held a grant. Its counter reported a shortage, so it sent nothing, and stopped refilling at its burst of 1,009 tokens, below the 1,024 that would have ended the shortage. Half of the flow was lost meanwhile | A counter refills for as long as it reports a shortage | 5 below 95%, the worst at 90.7% | 1, at 94.3%; with the next row none, and 95.7 to 104.8% |
| A free-standing exit; the most by which any interval exceeds the limit, in 60 plans | Each of up to 18 counters with a queue held half a person's tokens on average, and released them as the queue shrank | Each starts with a credit of half a person, less its share of the bucket, which it never sends | Median 5.1, worst 11.2 persons | 3.4 and 5.5 |
| 250 people from one side through 8 m of leaves, over the time for one opening; 20 plans | Applicants count only within 0.5 m of the line, so the first leaf without a queue looked as good as all behind it, and the last stayed idle | A leaf also costs 0.25 m for each person within 2.9 m who heads for it | Median 1.14, worst 1.26 | 1.07 and 1.13. 0.1 m gave 1.08 and 1.17; 0.5 and 1 m gain nothing |

Sending all fractions to the counter that has waited longest would remove the second miss without a credit. It needs a second signal, whose delay
round a long border would cost flow; it was not built.

## What remains

- The row still takes 1 to 4 s more. Its far leaves are idle until the first people have walked there, whereas one opening sends its tokens to the crowd.
- The counters round an exit of 9 by 8 m can still release 5 to 7 persons above the limit within one interval. From 25% to 85% of a queue the flow is within 3%.

## Cost

Nanoseconds per agent-step of 36,000 people before 15 exits of 3 m, at tick 300, in three alternating runs on a heavily loaded machine. The calm state
first spread by a push from each who has it to all behind, which visits every neighbour. Now each looks ahead, and stops at the first with the highest level.
The digests are equal.

| Exits | Permits | Tokens, push | Tokens, look ahead |
| --- | --- | --- | --- |
| Without `flow_limit` | 196 to 228 | 190 to 197 | The same code |
| With `flow_limit: 1`, so everybody queues at a limit | 183 to 253 | 241 to 334 | 166 to 192 |
