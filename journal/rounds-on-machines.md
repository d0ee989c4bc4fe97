# Rounds and divided searches on 64 machines

**Question.** With an emulated delay on one machine, rounds cut the exchanges and divided searches cut the repeated work. One machine cannot show whether the planner's
model of an exchange holds where the network uses the nodes' own cores and machines differ in speed. So: which rates do 64 two-core machines reach for the three
scenarios with targets at that size, does the planner choose the fastest round, and what do the slowest ticks wait for? Fewer machines would not answer it, because the
wait for the slowest machine grows with their number.
The metro of 5 M has never run, and one machine would need hours for it, so the same cluster also shows how its rate develops.

**Result** at commit 5f06f1a3, before the planner measured its exchanges per round length. One run each; the third release ran on the same machines.

| Scenario | Round | Ticks/s, mean and worst 100 | CPU ns per agent-step | Owners |
| --- | --- | --- | --- | --- |
| City of 650,000, third release | | 48.6, 31.5 | 747 | 60 to 64 |
| City of 650,000 | Planned: 5 | 65.1, 44.1 | 655 | 17 to 38 |
| | 1 | 70.7, 44.1 | 530 | 33 to 61 |
| | 2 | 63.8, 37.2 | 718 | 57 |
| | 5 | 66.5, 42.9 | 593 | 21 to 43 |
| City of 5 M with a surge, third release | | 29.7, 19.5 | 368 | 60 to 63 |
| City of 5 M with a surge | Planned: 5 | 37.3, 26.4 | 398 | 61 to 64 |
| Interchange of 5 M, 1,000 ticks | Planned: 5 | 11.9, 6.0; three quarantines of one node | 972 | 52 to 64 |
| The same, 600 ticks | 1 | 13.1, 11.1; one recovery | 757 | 62 |
| Metro of 5 M, 12,145 ticks | Planned: 10 | 92, 29; two recoveries | 521 | 61 to 64 |

**The machines were much slower than before.** The third release had reached 82 and 50 ticks/s in the two cities, and here 49 and 30. Their hosts were contended: steal time
was about a quarter of the busy time on the median machine and over 100% on three, a sleep of 1 ms took up to 50 ms, and a fixed loop took 135 to 700 ms. So always run the
earlier build on the same machines, and record the steal time first.

**Wrong guess: that the exchange's latency limits the rate.** On these machines the round length made no difference in the small city, and a longer one was slower in the
interchange. A sampled node was idle for 70% of the time in both, and for 33% in the metro. Pauses of tens of milliseconds on some machine probably set the rate: a round
ends only when its slowest neighbour has, and the bound on halo steps then takes owners away, which gives the others more work. The critical path was not traced.

| Next | Evidence |
| --- | --- |
| Slack: let a node run one exchange ahead of a late neighbour | The idle time above; the design's probe gained 30% from it |
| Leave out machines with much steal time, and count pauses in a node's speed | Three machines were two to three times slower than the median, and kept regions |
| Choose the round by the measured rate, and change the owners less often | The owner count of the small city changed nearly every second |
| A cheaper thin step | The metro's rate fell from 141 to 60 ticks/s as its agents rose from 450,000 to 2 M. At that rate its 106,000 ticks need over 20 minutes without the variant. Filling the lanes of ordinary blocks was 18% of the node's CPU time |
| Do not quarantine for round trips that pauses explain | The interchange's worst window had recoveries for round trips of 30 to 39 ms, against medians of 7 to 12 ms |

**On one machine,** commit 62dc0ded was 0.5, 3.3 and 1.8% slower than the third release in three alternating pairs of the dense city of 5 M (33.9, 33.8 and 35.1 ticks/s against
34.0, 35.0 and 35.8). It took 24% more memory and 4.2 times the ghost bytes; the causes were not measured.
