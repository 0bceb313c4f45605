# A read error that lasts over 5 s erases a member's desired state, so a retired version returns if no other member knows of the retirement

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11005756
- **Symptom:** Of three members, one missed a `retire` and one was wiped. The third started with an unreadable record. After the error had
  ended, it fetched the retired version from the first.
- **Cause:** After [five failed reads](unreadable-desired-state-read-as-empty.md) the member replaced the file, and so made a transient error permanent.
- **Fix:** The file keeps a hard link in `unreadable-desired`. Each later save reads it again, merges it, and then removes it. A member saves its
  record before it publishes a version without a sender. While the error lasts, or without hard links, no node can read the retirement, as if that disk
  were lost too.
- **Cost:** One more lookup for each save of a record, and one failing read while such a file exists.
- **Test:** `Operator.RetirementSurvivesAReadErrorThatOutlastsTheRereadsOfItsOnlyRecord` in `tests/unit/sim/operator_fault_test.cpp`, which fails
  without the fix. The bug was shown only in the simulator.
