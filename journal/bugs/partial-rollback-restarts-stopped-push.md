# After an interrupted push was resumed with `--only`, a `rollback --only` to its version makes that version current on unselected members too

- **Status:** fixed
- **Found by:** the second tester of recent fixes, a model
- **Symptom:** A push of v2 to the fleet is interrupted when some members have published it, and resumed with `--only` of one host. The others stop receiving it. `rollback --version v2 --only name=HOST` exits with 0, and within seconds v2 is current on members that neither `--only` has selected. Release 0.3.0 does the same.
- **Cause:** The deselected holders of v2 are the rollback's suppliers, so `Membership::record_roster_change()` readmits them. `HeldTransfer::handle_notice()` replaces the stored deselection with that readmission. The member's main transfer is still the interrupted fleet-wide run, which it then offers to its neighbours again.
- **Fix:** A member does not offer an interrupted run if its record has a later run of that transfer with `--only`, or if it has supplied
  one. That no longer depends on the notice alone.
- **Cost:** None
- **Test:** `tests/process/test_deselection_after_later_commands.py::test_partial_rollback_changes_no_unselected_member`.
