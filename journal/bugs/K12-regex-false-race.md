# ThreadSanitizer reported a false race in cpp-httplib's regular expressions

- **Found by:** the reviewer of tests and design (a model).
- **How it showed:** Two threads that parse requests half a second apart gave a report.
- **Cause:** The guard of a static in the uninstrumented library is invisible, and its regular expression calls the executable's instrumented
  matchers.
- **Fix:** Only the three matcher classes are suppressed. They never change after their construction.
- **Test:** `scripts/test-sanitized thread`.
