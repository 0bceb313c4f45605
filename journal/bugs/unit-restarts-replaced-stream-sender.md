# The packaged stream unit keeps restarting if its sender was down when another took the stream over

- **Status:** fixed
- **Found by:** the manual tester, a model
- **Symptom:** The old host returns after a `--take-over`. Its sender fails with "a newer sender has taken over", but with exit code 1 in spite of
  `--permanent-failure-exit-code=2`, so systemd starts it again after 10 s. That ends only when a run receives the desired-state record first: in
  three series, after 5, 10 and over 12 starts. It changes no data. A sender that runs during the take-over exits with 2.
- **Cause:** `SenderSession::poll_resume_check` copies only `is_cancelled` from the result of `ResumeCheck`, and never sets `is_superseded`.
- **Fix:** A resume check that fails because a member follows a take-over or a later stream counts as superseded. A
  refusal of another key stays temporary, because it is unproven, and the unit never runs `--take-over`.
- **Cost:** None
- **Test:** `tests/process/test_restart_of_replaced_stream.py::test_replaced_sender_fails_permanently`. The restart was also seen under systemd.
