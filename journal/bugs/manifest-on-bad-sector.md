# A manifest on a bad sector was never rewritten

- **Found by:** the second cluster tester (a model).
- **How it showed:** With two hosts and an unreadable block in one manifest, one record stayed under-replicated.
- **Cause:** `RunFiles::store_manifest` read the file to compare it, and the read error failed each request before the write.
- **Fix:** A manifest that cannot be loaded is replaced without a comparison. A read error of a world file or a catalog already leads to its replacement.
- **Test:** `DiskFaultTest.AManifestOnABadSectorIsRewritten`.
- **Cost:** None.
