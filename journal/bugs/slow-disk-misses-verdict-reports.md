# `send` and `cancel` exit with 1 although every member has the verdict, if most members reach the sender only through a head and need over 2 s to store it

- **Status:** open
- **Found by:** the first tester of the fixes, a model
- **Symptom:** Three of six members reach the sender only through another member, and each of their syncs takes 1.1 s. All six publish, but `send` waits for
  `--eject-after` and fails with "too few have confirmed". `cancel` of a push with `--version` fails after 8 s, which also happened without injected delays on a busy disk.
  Release 0.3.0 exits with 0.
- **Cause:** `MemberSession::poll_reports` closes the report uplink `kVerdictReportTime` after the verdict has arrived, whether or not the member's vote shows it as
  stored. After that only the sender's direct polls count, which the partition blocks.
- **Fix:** Not tried yet. The plan: start that time when the vote is durable, and let a head forward reports for as long as the sender's tick increases.
- **Cost:** None
- **Test:** `tests/process/test_slow_verdict_storage.py::test_cancel_is_confirmed_by_members_with_slow_disks`. It passes without the partition, and for an unknown reason also without `--version`.
