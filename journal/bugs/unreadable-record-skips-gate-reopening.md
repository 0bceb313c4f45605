# An earlier version's gate stays closed after transient read errors on its log and then on its record

- **Status:** open
- **Found by:** the fault finder, a model
- **Symptom:** A member restarted twice, first with the log unreadable and then with the record. A minute after the errors had ended, the
  intact version was still marked as damaged.
- **Cause:** Not established.
- **Fix:** Not tried yet.
- **Cost:** None
- **Test:** `Operator.EarlierVersionReopensAfterReadErrorsOnItsLogAndItsRecord` in `tests/unit/sim/gate_reopening_test.cpp`, an expected
  failure. The bug was shown only in the simulator.
