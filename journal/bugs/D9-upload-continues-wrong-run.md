# D9: an upload took over another directory's upload, or started a second run

- **Found by** the history and operations testers (models).
- **How it showed.** The upload of an unfinished directory continued, and then cancelled, that of a finished one with the same definition. A command that was repeated directly after
  a change of the leader, or with a user's certificate and `--owner`, started again and left the first run queued.
- **Cause.** The client recognized its interrupted upload by the owner, the definition and the waiting reason. Those do not identify a directory, a run that is loading has no waiting reason of an upload,
  and the leader replaces a user's `--owner`.
- **Fix.** The low half of an upload's ID is a checksum of the directory's path, its definition, tick count and retention, the name and the effective owner. The high half is random.
  The client continues a queued run with that half, after it has compared the definition and the owner.
- **Cost.** An upload that an earlier release has started, or whose directory was moved, starts again under a new ID; delete the queued run.
- **Rejected.** A wholly derived ID: an ID is never used again, so each further upload of the directory would have to probe those of the deleted ones.
- **Test.** `test_an_interrupted_upload_is_continued_only_from_its_own_directory`.
