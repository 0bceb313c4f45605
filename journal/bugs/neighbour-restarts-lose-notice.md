# An ejected member gets no notice if its neighbours restart before it returns

- **Status:** open
- **Found by:** the second history tester, a model
- **Symptom:** A member is down during a push and is ejected. The other receivers restart after the verdict, as in a package upgrade or a power loss. The member returns and catches up, but its `status` never shows the ejection. A member that acknowledged its notice on a full disk loses it too, if it restarts with its neighbours.
- **Cause:** Neighbours keep their copies only in `Announcer::notices_`, in memory.
- **Fix:** Not tried yet. Store unacknowledged copies in the transfer record, and save a member's own notice again when its replica reopens.
- **Cost:** None
- **Test:** `tests/process/test_notice_persistence.py::test_notice_outlasts_a_rolling_restart_of_the_neighbours`. It passes without the restarts.
