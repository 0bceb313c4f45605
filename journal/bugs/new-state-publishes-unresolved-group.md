# From a new state directory, a group that a failing directory service reports as missing gives only a warning

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** `send` exited with 0, and no job of the group could read the version.
- **Cause:** The sender compared the source's groups only with the previous transfer in its own state directory.
- **Fix:** Before it produces any content, it also compares them with the members' current version, whose manifest it copies anyway. For a
  dataset's first version no fix is possible: `getgrgid_r` gives the same answer as for a group that has no name, which is a valid source.
- **Cost:** A source with a group without a name waits for a conclusive survey of the members.
- **Test:** `tests/process/test_input_errors.py::test_sender_without_state_refuses_a_group_that_has_lost_its_name`, which fails without the
  fix.
