# A take-over with a smaller roster drops a member silently

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** Its `tail` waited for ever, and no report named it.
- **Cause:** Removals come from the journal's roster, and the import created no journal.
- **Fix:** The import writes the stream's roster to the journal. Removals of the lost sender that it had not delivered
  are still lost with its state.
- **Cost:** None
- **Test:** `tests/process/test_take_over_holders.py::test_take_over_with_a_smaller_roster_notifies_the_removed_member`:
  fails on 0.3.0, and passed ten times. The reproductions and their controls passed once.
