# P3: two riders abreast wedged on an escalator of 0.6 m

- **Found by** the model tester (a model).
- **Symptom.** In a queue on an escalator of two diameters, 1 to 2 degrees off an axis, pairs stood for good. 16 of 24 runs of 150 s had not ended after 400 s.
- **Cause.** Between the wall and the other body, only directions within a few degrees of the wall are free. With inertia, a rider's step from rest
  is about 10 mm, which is too short to have such a direction in whole millimetres. This is inferred from the angles that fail, and from the fix.
- **Fix.** A dominant walker at rest within 1 mm of a wall proposes its whole target step. All 24 runs end within 190 s.
- **Test.** `SingleFile.RidersAbreastDoNotWedgeOnAnEscalatorOfTwoDiameters`.
