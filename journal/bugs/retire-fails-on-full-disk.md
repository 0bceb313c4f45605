# `retire` fails, and frees nothing, if the members' disks are full

- **Status:** fixed
- **Found by:** the fixes tester, a model
- **Symptom:** With one or three members on a full disk, `retire` exits with 1 for `storage_error: cannot write .../desired/.dataset-NAME.tmp`, and says
  that its entry still takes effect. The members still had their current version 6 s later. A second `retire` succeeded with one member.
  Release 0.3.0 exits with 0 and removes the dataset.
- **Cause:** From reading the code: the members fail to store [the proposal](failed-retirement-outranks-later-push.md), and report that fault.
  `WithdrawalSession::poll_before_write` waits `kFaultTimeout` for them. `update_members` counts the same timeout from the first answers, so it has
  already passed when the entry is added. The sender ejects the members for the proposal's fault in the same poll, and exits.
- **Fix:** `kFaultTimeout` counts from the time of the entry. A member repeats a failed write every second, so it
  applies the entry within that time.
- **Cost:** A member with a lasting fault is ejected 2 s after the entry instead of 2 s after the first answers.
- **Test:** `tests/process/test_retire_on_full_disk.py::test_retire_removes_the_dataset_from_a_full_disk`. Without the fix it
  failed in 10 of 10 runs, and passed on a disk with free space.
