# From a new state directory, a promotion makes the canary's holders fetch everything again

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** The holder received the whole version a second time.
- **Cause:** A sender could continue only the transfers in its own state directory.
- **Fix:** If its state lacks the label, the sender searches the members for the label's log (`LabelSearch`). Any member names some that a
  canary has selected. The sender copies the frame headers, and continues the transfer if its key has signed them and the source matches. If
  no member answers in time, see [the remaining case](promotion-before-members-refetches-canary.md).
- **Cost:** One more round trip before a push with a new `--version`, and up to 2 s if no member answers. Such a promotion reads its source
  twice. `KeptLogsRequest` and `KeptLogs` have new fields.
- **Test:** `tests/process/test_new_state_directory.py::test_promotion_sends_nothing_to_the_holder_of_the_canary`, which fails without the
  fix.
