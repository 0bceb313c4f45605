# After an interrupted push was resumed with `--only`, cancelling a later canary can rarely make the interrupted version current on unselected members

- **Status:** open
- **Found by:** the second tester of recent fixes, a model
- **Symptom:** A push of v2 to the fleet is interrupted when some members have published it, and resumed with `--only` of one host. A canary v3 that selects a deselected holder of v2 is cancelled before its publication. Within seconds, v2 is current on members that neither `--only` has selected. Release 0.3.0 does the same.
- **Cause:** The deselection is stored with the main transfer, which v3 replaces. After the cancellation, `TransferSlot::select_standbys()` opens the predecessor, the interrupted fleet-wide run, as a standby without that notice, so the member offers the run to its neighbours again.
- **Fix:** Incomplete. A member does not offer an interrupted run once it has adopted a later one, or if its record has a later run of that transfer
  with `--only`. It still repairs and serves the version. The test then passed ten times, but failed in a later run, in which two
  holders had just restarted. The cause of that race is not established; they may offer the run before they have loaded their records.
- **Cost:** A member that holds a cancelled push no longer spreads the interrupted push before it, with or without `--only`.
- **Test:** `tests/process/test_deselection_after_later_commands.py::test_later_canary_changes_no_unselected_member`, whose cancelled case
  is an expected failure that is not strict.
