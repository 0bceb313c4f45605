# An intact earlier version's gate stays closed if a later command ends its repair after a transient read error

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11006677
- **Symptom:** The version's log was unreadable while its replica was opened again. The next push replaced that replica. A minute after the
  errors had ended, the version was still marked as damaged.
- **Cause:** The replica had stored the mark. `VersionAuditor` repeats its audits only for marks that it has stored or met itself.
- **Fix:** Once a dataset's replica is closed before it has published, the auditor looks for marked versions.
- **Cost:** One pass over the metadata of the stored versions after each push that a member has not finished.
- **Test:** `Operator.VersionReopensAfterALaterCommandHasEndedTheRepairOfItsUnreadableLog` in `tests/unit/sim/gate_reopening_test.cpp`, which
  fails without the fix. The bug was shown only in the simulator.
