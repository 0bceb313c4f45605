# `send` and `cancel` exit with 1 although every member has the verdict, if most members reach the sender only through a head and need over 2 s to store it

- **Status:** fixed
- **Found by:** the first tester of the fixes, a model
- **Symptom:** Three of six members reach the sender only through another member, and each of their syncs takes 1.1 s. All six publish, but `send` waits for
  `--eject-after` and fails with "too few have confirmed". `cancel` of a push with `--version` fails after 8 s, which also happened without injected delays on a busy disk.
  Release 0.3.0 exits with 0.
- **Cause:** `MemberSession::poll_reports` closes the report uplink `kVerdictReportTime` after the verdict has arrived, whether or not the member's vote shows it as
  stored. After that only the sender's direct polls count, which the partition blocks.
- **Fix:** Members report for as long as a path leads to the sender, whose tick now continues after a verdict. That
  fixed `send`. `cancel` had a second cause: a member with a cancelled push answered no child. It now answers those that
  report through it. `revoke` and `retire` still need a majority that the sender reaches directly.
- **Cost:** Reports continue until the sender exits. A member behind a parent that is out of order reports for 5 s
  longer
- **Test:** `tests/process/test_slow_verdict_storage.py::test_cancel_is_confirmed_by_members_with_slow_disks`. It passes without the partition, and for an unknown reason also without `--version`.
