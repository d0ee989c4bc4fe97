# A bzip2 file of several streams was refused as incomplete

- **Found by:** the input tester (a model).
- **Symptom:** An extract as pbzip2 writes it ended with "unclosed token".
- **Cause:** libosmium's decompressor stops at the end of a stream once the file is at its end, although its read buffer holds more streams.
- **Fix:** A decompressor on `BZ2_bzDecompress` is registered in its place.
- **Cost:** Nothing.
- **Test:** `OsmFileTest.ReadsEveryStreamOfABzip2File`.
