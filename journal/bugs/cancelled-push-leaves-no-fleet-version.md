# With `--keep-versions 1`, a cancelled push deletes the fleet's version, and a wiped or new member gets none

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The record names v1, which nobody keeps, and v2 is cancelled. `rollback` to v1 fails.
- **Cause:** `VersionCleaner::retire_versions` runs at the publication, before the verdict, and protected the fleet's version only with
  `--keep-versions` above 1.
- **Fix:** The fleet's version stays until the verdict, whatever `--keep-versions` is. Storing the verdict starts a
  sweep, which deletes the version with its log.
- **Cost:** With `--keep-versions 1`, the previous version takes space until just after the verdict, and after a failed
  push until the next verdict.
- **Test:**
  `tests/process/test_current_version.py::test_wiped_member_gets_the_fleet_version_after_a_cancelled_push_with_one_kept_version`.
  The tester's reproduction passes.
