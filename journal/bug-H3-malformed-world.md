# A malformed world file crashed every coordinator

- **Found by:** the clients tester (a model).
- **How it showed:** One modified upload ended each leader in turn, and again after each restart.
- **Cause:** The model trusts the sizes and indices in a world file, and the handlers caught only `Error`.
- **Fix:** A world file ends with a hash, which a submission and a run's driver verify. The handlers catch `std::exception`, and fail the call or the
  run.
- **Limit:** The hash is no signature. A client with credentials that forges a file together with its hash is not stopped.
- **Test:** `MalformedWorldTest.AWorldWithAnEmptiedSectionIsRefused`.
