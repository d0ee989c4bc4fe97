# R16, vehicles: births on a closed road beside a junction

- **Found by** the planner tester (a model).
- **Symptom.** With `from` on a closed side road, 8 m from its junction, every vehicle was born. A `to` there was reached too.
- **Cause.** An endpoint within a junction's setback is connected straight to the lanes of all its streets, and those connections
  have the road of the lane.
- **Fix.** Turns from or to such an endpoint also enter the endpoint's own road, unless it is on the surface that the streets share.
- **Test.** `OpenRoutes.AClosedRoadHasNoBirthsAndNoArrivalsBesideAJunction`.
