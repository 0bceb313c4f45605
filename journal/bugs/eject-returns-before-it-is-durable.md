# `eject` exits with 0 before the ejection is stored, so a restart of the sender can undo it

- **Status:** open
- **Found by:** the operations tester, a model
- **Symptom:** With syncs of 200 ms at the sender, two `eject` commands exit with 0, and the sender gets SIGTERM. The resumed stream lists only
  the first member as ejected, and delivers to the second, which never gets a notice.
- **Cause:** `SendRun::handle_eject_request` replies once the notice is queued. `NoticeJournal` holds it until the previous sync ends, and
  `SendRun::run` stops the workers without committing that queue.
- **Fix:** Not tried yet. Reply only once the notice is durable, and fail the request if the journal fails or the sender stops first.
- **Cost:** None
- **Test:** `tests/process/test_member_changes.py::test_ejections_that_eject_confirmed_survive_an_orderly_restart`. It passes if SIGTERM waits
  until `status` counts both ejections.
