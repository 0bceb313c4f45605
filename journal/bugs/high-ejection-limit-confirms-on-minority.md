# With `--max-ejected` above 50%, a take-over abandons confirmed stream bytes, and the old sender can still deliver

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** A stream with `--max-ejected 100%` ejects two of three members, and confirms offset 6 on the third. That member and the
  sender fail, and `--take-over` continues at offset 2. If the take-over comes first and the old sender then reaches only the member that
  missed it, the old sender reports its own branch as delivered.
- **Cause:** `SenderSession::is_confirmation_suspended` holds only above the larger of `--max-ejected` and half of the roster. A take-over
  needs just a majority, which then need not include a member that has confirmed the bytes or that the old sender reaches.
- **Fix:** A stream's limit is at most half of the roster, as by default. A roster of one keeps its limit, because an
  empty membership confirms nothing. The cap is in `SendRun`, so the fault finder still draws higher limits.
- **Cost:** A stream with a higher `--max-ejected` now waits once half of its members are ejected.
- **Test:** Both tests of `tests/process/test_stream_with_high_ejection_limit.py`. Their cases with the default limit pass.
