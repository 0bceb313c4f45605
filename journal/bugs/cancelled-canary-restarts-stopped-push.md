# After an interrupted push was resumed with `--only`, cancelling a later canary makes the interrupted version current on unselected members

- **Status:** open
- **Found by:** the second tester of recent fixes, a model
- **Symptom:** A push of v2 to the fleet is interrupted when some members have published it, and resumed with `--only` of one host. A canary v3 that selects a deselected holder of v2 is cancelled before its publication. Within seconds, v2 is current on members that neither `--only` has selected. Release 0.3.0 does the same.
- **Cause:** The deselection is stored with the main transfer, which v3 replaces. After the cancellation, `TransferSlot::select_standbys()` opens the predecessor, the interrupted fleet-wide run, as a standby without that notice, so the member offers the run to its neighbours again.
- **Fix:** Not tried yet. Plan: offer no active run for which the record has a later entry of the same transfer, or store the notice with the predecessor.
- **Cost:** None
- **Test:** `tests/process/test_deselection_after_later_commands.py::test_later_canary_changes_no_unselected_member`, an expected failure with the cancellation. It passes if the canary is delivered.
