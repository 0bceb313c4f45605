# A version that was sent again loses its log, and its gate closes for good, if its record is unreadable during the next push

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11000704, once it demanded every gate after a key rotation
- **Symptom:** The version's files were intact, but its `frames` file was gone, so no audit could open the gate again.
- **Cause:** Clean-up spares every installed log while a record is damaged, and recognizes one by its missing staging directory. A log whose
  publication has replaced an earlier copy of its label has that copy as its staging directory, and so counted as abandoned.
- **Fix:** Clean-up also spares the logs that the `replaced-TRANSFER_ID` files of such a label name.
- **Cost:** The replaced copy stays as long as the version with the damaged record.
- **Test:** `Operator.VersionThatHasReplacedACopyKeepsItsLogWhileItsRecordIsUnreadable` in `tests/unit/sim/gate_reopening_test.cpp`, which fails
  without the fix. The bug was shown only in the simulator.
