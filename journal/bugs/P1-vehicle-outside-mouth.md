# P1: a trapped vehicle just outside an alley sealed it

- **Found by** the model tester (a model).
- **Symptom.** With the front of a trapped vehicle up to 0.35 m before a 2 m alley, or its rear as far beyond it, the run ended as `stalled`.
- **Cause.** A pedestrian beside the vehicle's inner end counted as passing it, which reset the timer of the last resort, although that end was
  outside the alley. Beyond the alley, a gap of one radius already counted as open.
- **Fix.** A vehicle blocks a section up to a gap of one diameter and 0.35 m. While its inner end is outside by less, nobody counts as passing.
- **Cost.** At those positions the last resort starts after 160 s of use even if the alley is wide enough to walk round the vehicle.
- **Test.** `SealedPassages.PedestriansGetPastATrappedVehicleJustOutsideTheMouth`.
- **Superseded.** A trapped vehicle now parks and has no body, so this rule and its cost are gone.
