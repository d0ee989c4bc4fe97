# `run --resume` directly after a kill can change the run's URL (open)

- **Found by:** the tester of [the port reservation](port-reserved-twice.md) (a model). Release 6e5e9a0 has it too.
- **How it showed:** On busy cores the ports changed in 9 of 25 resumes, so an open viewer could not follow the run. After a pause of 0.5 s, none did. No data is lost.
- **Cause:** Inferred: the killed run's coordinator ends after its parent, and still listens when the ports are reserved.
- **Fix:** None was tried. The resume could first wait for the release of the files in `locks/`.
- **Test:** None; it is a race.
