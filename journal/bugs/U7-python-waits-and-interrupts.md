# Python waited for ever, kept a dead reader, and left a study's runs computing

- **Found by:** the clients tester (a model).
- **How it showed:** `wait()` on the URL of an ended `throng run` never returned. A killed reader raised `URLError` for good. Ctrl-C left 100 runs
  listed, also behind `| tee`.
- **Cause:** `wait` suppressed `UnavailableError` without a limit. Nothing checked the reader. `subprocess.run` killed the command during its cleanup,
  and so did SIGPIPE.
- **Fix:** `wait` gives up after two minutes without an answer. A dead reader is restarted. An interrupted call terminates its command and waits for
  it. A cluster study ignores SIGPIPE.
- **Test:** `test_wait_ends_when_the_cluster_is_gone`, `test_a_killed_reader_is_restarted`, `test_an_interrupted_study_deletes_its_runs`.
