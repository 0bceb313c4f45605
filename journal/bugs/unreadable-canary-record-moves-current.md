# An unreadable record of a canary makes the fleet's version current on that member

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** A member restarted with a read error on the record of its current version, during another push. `current` then named the
  earlier version.
- **Cause:** Without a readable record, the member had no current version, unless that version had the running transfer.
- **Fix:** `current` stays while it names a target that has a record file, unless a later target is usable.
- **Cost:** Jobs on that member wait until the record is readable or repaired.
- **Test:** `Operator.UnreadableRecordOfACanaryDoesNotMakeTheFleetVersionCurrent` in `tests/unit/sim/operator_fault_test.cpp`, which fails
  without the fix. The bug was shown only in the simulator.
