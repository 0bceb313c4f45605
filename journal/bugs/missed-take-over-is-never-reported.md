# A member that is down from a take-over until the next stream outputs abandoned bytes, and never names the take-over

- **Status:** fixed
- **Found by:** the streams fixer, a model
- **Symptom:** `tail --base` printed `abXX` where the stream had `abcd`, and then failed only with "cancelled or replaced".
- **Cause:** Only the announcements of a stream itself listed its take-overs.
- **Fix:** A sender's announcement also lists those of the latest earlier stream that was taken over, and a member stores them in its history. [Another
  fix](missed-take-over-after-another-sender.md) covers other senders.
- **Cost:** One appended field.
- **Test:** `tests/process/test_missed_take_over.py::test_reader_learns_of_a_take_over_that_its_member_missed` fails without the fix.
