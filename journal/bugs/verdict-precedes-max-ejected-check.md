# After a `reload`, a push is delivered beyond `--max-ejected` if the remaining members confirm within 50 ms

- **Status:** open
- **Found by:** the history tester, a model
- **Symptom:** Three of six members are ejected, and a `reload` removes the absent one that the push waits for. `send` exits with 3, with
  three of five ejected under a limit of 50%.
- **Cause:** `SenderSession::apply_policy` compares the earlier ejections with the limit, and first runs one tick after the session
  starts. `release_confirmed_data` can reach the verdict before that, and does not check the limit.
- **Fix:** Not tried yet. Check the limit when the session starts, or before the verdict.
- **Cost:** None
- **Test:** `tests/process/test_ejection_limit_at_verdict.py::test_push_fails_if_a_reload_puts_its_ejections_above_the_limit`. It passes
  if a remaining member is paused during the `reload`.
