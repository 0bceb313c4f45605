# With `--max-ejected` above 50%, a take-over abandons confirmed stream bytes, and the old sender can still deliver

- **Status:** open
- **Found by:** the history tester, a model
- **Symptom:** A stream with `--max-ejected 100%` ejects two of three members, and confirms offset 6 on the third. That member and the
  sender fail, and `--take-over` continues at offset 2. If the take-over comes first and the old sender then reaches only the member that
  missed it, the old sender reports its own branch as delivered.
- **Cause:** `SenderSession::is_confirmation_suspended` holds only above the larger of `--max-ejected` and half of the roster. A take-over
  needs just a majority, which then need not include a member that has confirmed the bytes or that the old sender reaches.
- **Fix:** Not tried yet. Confirm nothing while most members are ejected, whatever `--max-ejected` is, as a push needs a majority at any
  limit. Alternatively, announce the limit, and have a take-over wait for more members than it.
- **Cost:** None
- **Test:** Both tests of `tests/process/test_stream_with_high_ejection_limit.py`. Their cases with the default limit pass.
