# A member that restarts with an unreadable transfer record, before it has stored a verdict, returns to the previous version until it hears of that verdict

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** The member had confirmed the new version. After the restart, `current` named the previous one.
- **Cause:** Without a stored transfer, the member adopts its record's latest entry as the running one, and that transfer makes its version
  current.
- **Fix:** A member that starts without a stored transfer adopts no run that is older than its current version, whether its record or a
  neighbour's offer names that run. The generation of a repeated `send` of the current version counts too. A running sender that has
  yet to commit is exempt, as is a member whose stored transfer has a removed key, because those generations cannot be compared.
- **Cost:** Such a member accepts no offer for the dataset until it has read its versions. `status` lists no transfer for it until the verdict arrives.
- **Test:** `tests/process/test_lost_transfer_record.py::test_damaged_transfer_record_does_not_undo_the_current_version`, which fails
  without the fix, and `Operator.UnreadableTransferRecordDoesNotUndoAConfirmedVersion`.
