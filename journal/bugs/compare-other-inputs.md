# `compare` credited a closure with a change of model or scenario

- **Found by:** the clients tester (a model).
- **How it showed:** A baseline of e060ed5 against a closure that changes no tick gave "15.3 s sooner".
- **Cause:** The comparison never looked at the model version or the world's hash.
- **Fix:** Its first finding names a different model version, scenario or seed. JSON and CSV have both versions and hashes.
- **Test:** `test_a_comparison_names_every_other_difference_of_its_inputs`.
