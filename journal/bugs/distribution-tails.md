# A distant bound stretched the tail of a distribution

- **Found by:** a tester (a model).
- **Symptom:** 2,000 people with `start_delay: {lognormal: [30, 0.5], max: 3600}` took 165 to 537 s in five seeds, 377 s on average. They
  now take 165 to 257 s, 194 s on average. A low `min` of a speed has the same effect.
- **Cause:** A table has 1,024 intervals of equal probability, and is interpolated linearly. One agent in 1,024 therefore drew uniformly
  between the last inner quantile and the bound, at up to 5.7 standard deviations, and the slowest agent sets the evacuation time.
- **Fix:** Where equal intervals err by over 0.02 standard deviations, the table is graded: its intervals shrink towards both ends, down to
  a probability of 2^-32. Stored worlds keep their tables.
- **Cost:** Trajectories change for distributions with a bound beyond about 3 standard deviations, which includes the generated city. The
  default profile is unchanged.
- **Test:** `Compiler.DistantBoundsDoNotStretchTheTails`.
