# `rollback --min-rate` fails with "no progress" instead of ejecting a member whose disk hangs

- **Status:** fixed
- **Found by:** the fixer of the desired state, a model
- **Symptom:** With `--eject-after 3s --rate-window 6s`, the command exits with 1 after 13 s, although every other member has restored the version.
- **Cause:** Its timeout covered `--eject-after`, but not the three rate windows after which a hung disk is reported.
- **Fix:** The timeout covers both. Without `--min-rate` nothing ejects such a member, so the command still fails, and names it as unconfirmed.
- **Cost:** With such options, a rollback to a version that nobody holds fails later.
- **Test:** `tests/process/test_rollback_with_hung_disk.py::test_rollback_waits_for_the_rate_floor_to_eject_a_member_whose_disk_hangs`, which
  fails without the fix.
