# A member that must join a stream late waits 120 s for a dead neighbour, instead of 60 s, and misses what the others delete meanwhile

- **Status:** fixed
- **Found by:** the tester of the stream fixes, a model
- **Symptom:** One member was dead and ejected. A wiped member stayed ejected as `data_expired` for 120.5 s, its reader failed, and it joined at offset 236 MB. Release 0.3.0 joined after 2.1 s, at 12 MB.
- **Cause:** `CatchUpWatchdog` restarts the session after 60 s without progress, just before `LateJoiner` has awaited the silent neighbour for 60 s. The new session starts that wait again.
- **Fix:** The watchdog's timer does not run during that wait.
- **Cost:** None
- **Test:** `tests/process/test_stream_recovery.py::test_wiped_member_awaits_a_dead_neighbour_only_once`. It passes without the dead neighbour, and with release 0.3.0.
