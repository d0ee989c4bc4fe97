# J1: a user could replace another user's world file

- **Found by:** a reviewer of the runtime (a model).
- **How it showed:** A world file with other walking speeds and the same XXH3-128 replaced the owner's, whose run then finished with other digests.
- **Cause:** XXH3 is not collision resistant, and it named files that all users of a cluster share.
- **Fix:** World files and catalogs are named by the first 128 bits of their SHA-256, from OpenSSL. A stored file verifies against either hash, but `PUT /worlds` accepts only the new one, so no client's bytes
  ever get another file's name. An uploaded run of an earlier release keeps its definition; its entry in the run list names the file, from the request's `world_file_hash`.
- **Rejected:**
  - Accepting either hash from a client. XXH3 can be inverted, so a forged file could take a SHA-256 name too.
  - Accepting the old hash for a name that no file has. A new leader's cache lacks the files that only nodes hold.
  - Rewriting the definition of an uploaded run. `compare` would call the worlds of two old runs different.
- **Cost:** SHA-256 takes 0.7 s per GB with the processor's SHA instructions, once in the client, twice in the leader and once in each node. A fetched file is now compared with its stored copy instead of
  hashed again. The metro of 30 M has 1.2 GB. An earlier release cannot upload to this one.
- **Tests:** `test_a_world_file_enters_a_cluster_only_under_its_sha256`, `Hash.AFileIsNamedByItsSha256AndAStoredOneAlsoByItsXxh3`, and
  `test_an_uploaded_directory_keeps_its_world_file_without_etcd_and_caches`.
