# Adding over a quarter of a stream's members stops it for everybody until they have fetched all retained data

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** A reload adds 4 members to 8 that retain 60 MB, with `--buffer 2MB` and `--max-rate 8mbit`. The 8 get no data for 40 s or more.
  The time is the retained size divided by the new members' rate, and the default spool retains 16 GB.
- **Cause:** An added member counts for the release point at once, but confirms nothing until it has fetched the released data from its start.
  `EjectionPolicy::find_majority_end` lets the sender eject only a quarter of the members for lagging, so the buffer stays full.
- **Fix:** Members below the release point do not count for that quarter. One that blocks a full buffer is ejected like a slow member, also with a
  `--min-rate` above 0, and readmitted once it has caught up. The stream still waits for more members than `--max-ejected` permits.
- **Cost:** The others pause for up to 7 s. A restarted member that verifies its spool for that long at a full buffer is ejected until it has finished.
- **Test:** `tests/process/test_reload_backlog.py::test_stream_continues_while_added_members_fetch_released_data` was an expected failure, and passed ten times.
