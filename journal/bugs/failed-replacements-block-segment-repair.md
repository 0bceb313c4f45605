# After three failed attempts to replace an unreadable segment, a receiver never repairs it

- **Status:** fixed
- **Found by:** a stream tester as a lead, and reproduced by the producer fixer, both models
- **Symptom:** A segment had a bad block, and the exchange with its copy failed three times with `ENOSPC`. The receiver
  never tried again.
- **Cause:** `replace_if_unreadable` leaves the copy under the name of a kept original, and a segment has three such
  names.
- **Fix:** It removes the copy if the exchange has not taken effect.
- **Cost:** None
- **Test:** `tests/process/test_spool_recovery.py::test_unreadable_segment_is_replaced_after_three_failed_attempts`
  fails without the fix, and passed ten times.
