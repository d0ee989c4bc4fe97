# The built program loaded libraries from the current directory

- **Found by:** the operator tester (a model).
- **How it showed:** With an empty file `libstdc++.so.6` in the current directory, `build/throng --version` failed. The packages were not affected.
- **Cause:** CMake reserves room for the installed RPATH with empty entries, which name the current directory.
- **Fix:** The build uses the installed RPATH.
- **Test:** `test_no_library_is_loaded_from_the_current_directory`.
