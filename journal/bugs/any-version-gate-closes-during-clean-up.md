# `wait --any-version` and `verify` fail during a publication

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** With `--keep-versions 1`, a check at the moment of a publication exited with 1.
- **Cause:** `current` was resolved once, and clean-up then took that version.
- **Fix:** The catalog selects again if its version has gone, and `verify` starts again if its version was removed or
  replaced during the check.
- **Cost:** None
- **Test:** `StorageFaultTest.HoldOfTheCurrentVersionFollowsAConcurrentPublication` in
  `tests/unit/storage/storage_fault_test.cpp`. The reproduction scripts pass with the real binary.
