# A member that restarts with an unreadable transfer record, before it has stored a verdict, returns to the previous version until it hears of that verdict

- **Status:** open
- **Found by:** the fault finder, a model
- **Symptom:** The member had confirmed the new version. After the restart, `current` named the previous one.
- **Cause:** Without a stored transfer, the member adopts its record's latest entry as the running one, and that transfer makes its version
  current.
- **Fix:** Not tried yet. `TransferSlot::reconcile_dataset` should adopt an entry only if the stored current version has no later
  generation.
- **Cost:** None
- **Test:** `Operator.UnreadableTransferRecordDoesNotUndoAConfirmedVersion` in `tests/unit/sim/operator_fault_test.cpp`, an expected
  failure. The bug was shown only in the simulator.
