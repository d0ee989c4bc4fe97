# A very long road crashed the compiler

- **Found by:** the tester of the repair fixes (a model).
- **How it showed:** A zigzag road of over 1,074 km passed `check` and was refused by a cluster. Over 2,147 km, the compiler ended by SIGSEGV.
- **Cause:** Offsets along a lane are millimetres in 32 bits, and nothing bounded their sum.
- **Fix:** A road, or a chain of roads without a junction, of over 1,000 km is refused.
- **Test:** `Compiler.RefusesARoadOfOver1000Km`.
