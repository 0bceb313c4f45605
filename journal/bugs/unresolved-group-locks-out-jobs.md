# A failed group lookup publishes a version that no job can read

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** Every copy had mode 0500, and the label was bound to that.
- **Cause:** An error of `getgrgid_r` counted as a group without a name.
- **Fix:** An error fails the send with exit code 1, and is a storage error at a receiver. That alone did not fix the
  reproduction: the last service in `nsswitch.conf` hides the errors of the others. So an unreadable `/etc/group` is an error too,
  and so is a group of the previous transfer that has lost its name. Without such a transfer, the sender
  [uses the members' version](new-state-publishes-unresolved-group.md).
- **Cost:** After a group is deleted, a source that still has its ID needs `chgrp`.
- **Test:** `tests/process/test_input_errors.py::test_failed_group_lookup_fails_the_send_and_leaves_the_label_free`, which fails
  on 0.3.0. The tester's reproduction passed three times, and its control once.
