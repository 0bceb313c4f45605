# An earlier version's gate stays closed after transient read errors on its log and then on its record

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** A member restarted twice, first with the log unreadable and then with the record. A minute after the errors had ended, the
  intact version was still marked as damaged.
- **Cause:** `VersionAuditor` lists only the versions whose record it can read. It saw no marked version, and so scheduled no further pass.
- **Fix:** A pass that skips a version is repeated, like one that has found a mark. An audit fails, and is repeated, if the record is unreadable
  when it stores its result.
- **Cost:** While a record stays damaged, the receiver lists its versions again with exponential backoff.
- **Test:** `Operator.EarlierVersionReopensAfterReadErrorsOnItsLogAndItsRecord` in `tests/unit/sim/gate_reopening_test.cpp`, which fails
  without the fix. The bug was shown only in the simulator.
