# An ejected member gets no notice if its neighbours restart before it returns

- **Status:** fixed
- **Found by:** the second history tester, a model
- **Symptom:** A member is down during a push and is ejected. The other receivers restart after the verdict, as in a package upgrade or a power loss. The member returns and catches up, but its `status` never shows the ejection. A member that acknowledged its notice on a full disk loses it too, if it restarts with its neighbours.
- **Cause:** Neighbours keep their copies only in `Announcer::notices_`, in memory.
- **Fix:** Neighbours store their copies in the transfer record, and give them to each new session. They do not store acknowledgments, so after a restart they repeat a notice until the member acknowledges it again.
- **Cost:** One appended stored field, and one write of that record for each copy.
- **Test:** `tests/process/test_notice_persistence.py::test_notice_outlasts_a_rolling_restart_of_the_neighbours`. It was an expected failure before the fix.
