# Ending a run in which nobody makes progress

## Problem

A run ended only when no agent with a route was left. A deadlock, or a source blocked by trapped people, ran to the scenario's duration: 864,000
ticks by default. The end must be the same tick on any partition, after a recovery and in a fork, so it can depend only on integer sums of the
tally and on the stored history. A wrong "stalled" is a wrong answer; a missed one only costs time.

## Options

| Option | Why not |
| --- | --- |
| No removal for some minutes | Ends the run of one slow walker on a long route |
| A new minimum of the summed remaining distance | Needs a route query per agent, and a crowd on a long detour raises the sum for minutes before anybody leaves. Not built |
| The sum of velocities along the headings | Any bias of the jitter grows with the jam and with time. Not built |
| One bit per agent that flips, with hysteresis, when it has moved a few metres | People in a jam move further than that (below), and the bit is state. Not built |
| The sum of positions, and whether anybody walks alone at a sample | Built first, and wrong both ways (below) |
| The range of the sum of positions, and one bit per pedestrian that remembers a setback | Chosen |

## How far a jam moves

The first threshold was 2 m times the square root of the agent count, on the guess that people jitter independently by decimetres. That was
wrong. Measured over 600 s in deadlocks of the model at that commit, from the stored ticks:

| Deadlock | Agents | Median range of one agent | Range of the sum of y | First threshold |
| --- | --- | --- | --- | --- |
| Two flow-limited doors in a row | 150 | 4.2 m | 72 m | 24 m |
| A stopped escalator | 100 | 3.5 m | 183 m | 20 m |
| A closed door inside an exit | 56 | | 128 m | 15 m |

A small jam sways sideways as a whole, by up to 2.3 m. In none of the 300 samples of each did anybody count as walking alone. The threshold
became min(4 m × n, 30 m × √n). The tick at which the run ends, with the first rule's timeout of 3,000 ticks:

| Case | Before | First threshold | Final |
| --- | --- | --- | --- |
| Two flow-limited doors | 864,000 | 662,608 | 3,108 |
| Stopped escalator, 100 agents | 864,000 | 864,000 | 3,100 |
| The same with 2, 12, 600 and 3,000 agents | | | 3,260; 3,420; 3,560; 5,600 |
| Closed door inside an exit | | 864,000 | 6,291 |
| Counterflow of 214 in a 1.2 m corridor, which clears after 62,182 ticks | 62,182 | 62,182 | 62,182 |

## What the sum alone got wrong

- **It ended runs too early.** A compact group in which nobody walks alone was missed beside a large permanent jam, if its members covered less than
  30 m × √n in all within the timeout, or two groups cancelled. No threshold on a sum is independent of the jam's size.
- **It did not end the deadlocks that remain.** Streams that meet in a corridor of 0.4 m push each other up to 30 m back and forth, because the priority
  turns every 102 s. The sum swung by 650 m against a threshold of 80 m.

So each pedestrian keeps one bit. A sample sets it when the pedestrian retreats, has been stalled for 2 s, or does not advance in a crowd, and the end of each
window of 210 s clears it. Whoever walks at the end of a window with the bit clear has made progress, whatever the others do. A direction keeps its priority for
at most 205 s, so a shorter window would count the winners of each push. The timeout rose from 300 s to 900 s, which holds at least three whole windows. The sum
stays, for crowds in which everybody stops and goes, but counts only when it leaves the range that it has had since the last other progress. The changes were
measured only together:

| Case | Sum alone | Final |
| --- | --- | --- |
| 10 against 10 in a corridor of 40 m × 0.4 m | Still running at tick 20,000 | Stalled at 9,780 |
| 15 who visit a zone in a dead end of 20 m × 0.4 m | Still running at tick 20,000 | Stalled at 10,320 |
| Five walk 2 km at 0.6 m/s beside 900 in such dead ends | | The five leave; stalled at 46,700 |
| Five walk 200 m at 0.05 m/s beside 901 | | The five leave; stalled at 50,180 |

## Keeping the end the same

Each tick's summary stores the last tick with progress and the range of the sum. A recovery, a resume and a fork read it from the tick they start
at. Replaying the history instead would cost up to a day of summaries on the coordinator's event loop. Events, sources and zone waits postpone the
end when it is decided, and are not in the tally, so the ticks that a fork shares do not depend on its later events.

## Limits

- People who all have a setback in each of three or four successive windows, while nobody in the world leaves for 900 s, count only through the sum. Weights by ID keep
  opposite movements from cancelling in it ([K25](bugs/K25-false-stall.md)).
- A pedestrian who walks back and forth alone for ever counts as progress, and the run reaches its duration.
