# A tiny spread gave invalid speeds

- **Found by:** the tester of the repair fixes (a model).
- **How it showed:** `{normal: [0.05, 1e-300], min: 0.2, max: 5}` passed `check`, and a cluster refused the world.
- **Cause:** The square of the bound, in standard deviations, overflowed, and the quantiles were not numbers.
- **Fix:** If the nearer bound is over 100,000 standard deviations from the center, every value is that bound.
- **Test:** `Compiler.ATinySpreadBeyondABoundGivesThatBound`.
