# A member that was absent from a canary never gets it once the canary is repeated with another `--only`

- **Status:** open
- **Found by:** the decisions tester, a model
- **Symptom:** r1 is down for the canary on r1 and r2, which is then repeated on r2 and r3. r1 returns, and keeps the earlier version.
- **Cause:** Holders serve a transfer under one roster only, that of their latest selection (`TransferSlot::select_standbys`).
- **Fix:** Not tried yet. `request_standby` must take the requester's generation and serve that selection, without two selections taking the
  transfer from each other at each request.
- **Cost:** None
- **Test:** `tests/process/test_current_version.py::test_absent_member_gets_a_canary_that_was_repeated_with_another_selection`.
