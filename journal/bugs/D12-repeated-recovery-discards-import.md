# D12: A repeated `etcd --recover` discarded the first release's definitions

- **Found by:** the operations tester (a model).
- **How it showed:** After a second `--recover`, the seeds and closures of the first release's runs were unknown, and a deleted run was listed again.
- **Cause:** A recovery imports only data without a descriptor, and the first one had archived that data. An interruption after the archiving had the same effect.
- **Fix:** The values are saved in `throng-import.json` before the archiving, and every recovery imports that file until the member's next start removes it.
  `cluster recover --dir` also tries a member that has only this file.
- **Rejected:** Keeping the file for good. A recovery months later would import a long outdated run list.
- **Cost:** One temporary file in the member's directory.
- **Test:** `EtcdTest.ARepeatedRecoveryImportsTheSameValuesUntilTheMemberStarts`.
