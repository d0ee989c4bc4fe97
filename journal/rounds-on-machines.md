# Rounds and divided searches on 64 machines

**Question.** With an emulated delay on one machine, rounds cut the exchanges and divided searches cut the repeated work. One machine cannot show whether the planner's
model of an exchange holds where the network uses the nodes' own cores and machines differ in speed. So: which rates do 64 two-core machines reach for the three
scenarios with targets at that size, does the planner choose the fastest round, and what do the slowest ticks wait for? Fewer machines would not answer it, because the
wait for the slowest machine grows with their number.
The metro of 5 M has never run, and one machine would need hours for it, so the same cluster also shows how its rate develops.
