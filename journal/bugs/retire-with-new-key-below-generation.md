# `retire` with a new key reports success, and deletes nothing, if the earlier key signed a generation that is ahead of its clock

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** The command was delivered to all seven members, whose gates stayed open.
- **Cause:** The retirement was ordered only against the entries of its own key.
- **Fix:** The seed passes since the change that keeps decisions across keys. The part of that change which fixes it was not identified.
- **Cost:** None
- **Test:** `Operator.RetirementWithANewKeyPassesAGenerationThatIsAheadOfItsClock` in `tests/unit/sim/operator_fault_test.cpp`. It has not
  been run without the fix.
