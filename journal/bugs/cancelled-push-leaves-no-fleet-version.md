# With `--keep-versions 1`, a cancelled push deletes the fleet's version, and a wiped or new member gets none

- **Status:** open
- **Found by:** the pushes tester, a model
- **Symptom:** The record names v1, which nobody keeps, and v2 is cancelled. `rollback` to v1 fails.
- **Cause:** `VersionCleaner::retire_versions` runs at the publication, before the verdict, and protected the fleet's version only with
  `--keep-versions` above 1.
- **Fix:** Not tried yet. Keep the fleet's version until the verdict, whatever `--keep-versions` is, and then delete it with its log.
- **Cost:** None
- **Test:** `tests/process/test_current_version.py::test_wiped_member_gets_the_fleet_version_after_a_cancelled_push_with_one_kept_version`.
