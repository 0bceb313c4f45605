# A member that was absent from a canary never gets it once the canary is repeated with another `--only`

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** r1 is down for the canary on r1 and r2, which is then repeated on r2 and r3. r1 returns, and keeps the earlier version.
- **Cause:** Holders serve a transfer under one roster only, that of their latest selection (`TransferSlot::select_standbys`).
- **Fix:** After the verdict, a probe names its generation, as a request does. A holder answers those of another
  recorded selection with a `SelectionServer`, which has its own bindings over the same replica, so selections do not
  take the transfer from each other. The fault finder no longer excuses this case.
- **Cost:** Probes have a new field.
- **Test:**
  `tests/process/test_current_version.py::test_absent_member_gets_a_canary_that_was_repeated_with_another_selection`.
  The tester's reproduction passes. So do 4,000 operator seeds of the fault finder.
