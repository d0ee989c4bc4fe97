# A trapped vehicle made way for nobody and blocked an open route

- **Found by** the model tester (a model), as a regression of the fix for [blocked links](blocked-link.md).
- **Symptom.** After a closure at a whole second, none of 100 vehicles with an open route left.
- **Cause.** In the step of a closure, a follower's flags still said that it could arrive. Its leader therefore chose a diversion in the next step, and stopped at a fork that the others needed.
- **Fix.** `must_make_way` ignores the flags of other vehicles in that step.
- **Test.** `BlockedLinks.AVehicleDoesNotMakeWayForOneThatTheSameClosureTraps`.
