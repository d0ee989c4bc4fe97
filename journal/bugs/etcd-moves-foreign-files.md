# `throng etcd` moved and later removed files that were not etcd's

- **Found by:** the operator tester (a model). It was a regression.
- **How it showed:** With `--credentials DATA_DIR/member`, the first start renamed that directory to `member.replaced`, and the second removed it.
- **Cause:** `move_etcd_data_aside` took any directory `member` without a log for unusable data.
- **Fix:** It does nothing unless the directory has entries of etcd, and it moves all other entries back.
- **Test:** `EtcdTest.FilesOfTheOperatorInTheMemberDirectoryStay`.
