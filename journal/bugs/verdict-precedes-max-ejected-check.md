# After a `reload`, a push is delivered beyond `--max-ejected` if the remaining members confirm within 50 ms

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** Three of six members are ejected, and a `reload` removes the absent one that the push waits for. `send` exits with 3, with
  three of five ejected under a limit of 50%.
- **Cause:** `SenderSession::apply_policy` compares the earlier ejections with the limit, and first runs one tick after the session
  starts. `release_confirmed_data` can reach the verdict before that, and does not check the limit.
- **Fix:** A push has no verdict of delivery while its ejections exceed the limit.
- **Cost:** None
- **Test:** `tests/process/test_ejection_limit_at_verdict.py::test_push_fails_if_a_reload_puts_its_ejections_above_the_limit`. It passes
  if a remaining member is paused during the `reload`.
