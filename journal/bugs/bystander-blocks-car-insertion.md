# A bystander kept a car from appearing

- **Found by** the developer of shuttles (a model), with buses ([carriers.md](../carriers.md)).
- **Symptom.** A pedestrian who stood 2.8 to 2.95 m behind a car's centre prevented its birth or re-entry for as long as it stood there.
- **Cause.** An insertion waits while a pedestrian is within one step of its body (`reach_profile`), which extends beyond its rear. Pedestrians stepped aside only within
  its claim (`lane_profile`), which does not.
- **Fix.** For a vehicle that is not driving yet, `Crossings::evade_claims` tests both profiles.
- **Cost.** It changes the results of runs in which cars start among pedestrians.
- **Test.** `Crossings.SomebodyWhoStandsJustBehindABirthStepsAside`, for 11 distances, of which four fail without the fix.
