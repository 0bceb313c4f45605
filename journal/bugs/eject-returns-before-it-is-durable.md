# `eject` exits with 0 before the ejection is stored, so a restart of the sender can undo it

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** With syncs of 200 ms at the sender, two `eject` commands exit with 0, and the sender gets SIGTERM. The resumed stream lists only
  the first member as ejected, and delivers to the second, which never gets a notice.
- **Cause:** `SendRun::handle_eject_request` replies once the notice is queued. `NoticeJournal` holds it until the previous sync ends, and
  `SendRun::run` stops the workers without committing that queue.
- **Fix:** The sender replies once the ejection is durable, and with an error if the send ends first. It repeats a request that met a pending readmission of the same member.
- **Cost:** `eject` takes up to two syncs longer, and waits for up to 60 s.
- **Test:** `tests/process/test_member_changes.py::test_ejections_that_eject_confirmed_survive_an_orderly_restart`. It was an expected failure before the fix.
