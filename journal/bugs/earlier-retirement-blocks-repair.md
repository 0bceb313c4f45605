# In a dataset that was once retired, a member never repairs its current version after a resume that had no majority

- **Status:** fixed
- **Found by:** the tester of the recent fixes, a model
- **Symptom:** A retired dataset is sent again. Four of five members publish it, the sender is killed, and its resume ends without a majority. If a
  member of that resume then loses a file, its gate stays closed although its neighbours are intact, and its `status` lists no transfer.
- **Cause:** From reading the code: `TransferSlot::stop_abandoned_run` stops an uncommitted run of a stored version whenever the record has a
  retirement, even if the version was published after it. No entry names that version, so no standby takes the run's place.
- **Fix:** The member stops the run only if the retirement is later than the version's latest committed run, which is the test by which
  `GoalApplier` deletes a version.
- **Cost:** None
- **Test:** `tests/process/test_repair_after_retirement.py::test_member_repairs_its_current_version_after_an_uncommitted_resume`.
