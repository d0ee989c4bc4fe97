# The import opened what is closed, and closed what is open

- **Found by:** the planner tester (a model).
- **Symptom:** People crossed a closed way of 3.5 m, and left through a locked gate 2 m inside the bounds. Locking one of two stadium entrances
  added eight gates. A gate in a fence across a square stayed shut. Cars left through a station.
- **Cause:** Dead ends grow by up to 2 m, and gaps of 0.5 m are filled. An exit reached 3 m inwards whatever lay there. Only open entrances counted as
  mapped. Only ways made gaps in fences. Flows had no `exits`.
- **Fix:** A dead end at a short closed way gets a barrier; where two through ways overlap instead, the summary names the closed way. An exit ends
  at any barrier, takes no cars from behind one, and is not made where a closed way of the same rank continues. Closed entrances count as mapped, and no
  assumed gate replaces one. Gates open their fence. Flows list the road exits when another exit lies on a road.
- **Cost:** A station on a street still has its queue there, which delays cars. The tester's script stops after 450 s and takes a car that waits in that queue
  for a removed one; run to the end, it counts 0 of 20. When all listed exits are closed, cars fall back to any open exit on a road.
- **Test:** `OsmClosuresTest`, `OsmValidityTest.CarsDoNotLeaveThroughAStation`.
