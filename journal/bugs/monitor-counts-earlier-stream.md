# The monitor counts a member that holds only an earlier stream of the name as up to date

- **Status:** fixed
- **Found by:** a tester, a model
- **Symptom:** `inventory_outdated_members` was 0 although one member had missed the running stream.
- **Cause:** Any stream in the state `receiving` or `complete` counted.
- **Fix:** A member is outdated if another one follows a later run.
- **Cost:** Just after a sender's restart, members can be outdated for one inventory.
- **Test:** `tests/process/test_stream_monitoring.py::test_member_on_an_earlier_stream_is_outdated`. It fails without the fix, and passed ten times.
