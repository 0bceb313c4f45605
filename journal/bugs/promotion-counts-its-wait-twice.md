# A promotion from a new state directory fails before its `--deadline` if the members start after half of that time

- **Status:** fixed
- **Found by:** the tester of the state fixes, a model
- **Symptom:** With `--deadline 28s` and members that start after 18 s, `send` exits with 1 at once: "--deadline of 13.1216 s passed
  before the transfer began". Release 0.3.0 delivers the version.
- **Cause:** `SendRun::check_input_reopening` subtracted the wait from the deadline. `MemberExchange::wait_until` added that rest to the
  command's original start time.
- **Fix:** The second run keeps the deadline, and gets the wait in `SenderPolicy::elapsed_time`.
- **Cost:** None
- **Test:** `tests/process/test_deadline_of_late_promotion.py`. It fails without the fix.
