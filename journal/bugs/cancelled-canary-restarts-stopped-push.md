# After an interrupted push was resumed with `--only`, a cancelled canary or a restart makes the interrupted version current on unselected members

- **Status:** fixed
- **Found by:** the second tester of recent fixes, a model
- **Symptom:** A push of v2 to the fleet is interrupted when some members have published it, and resumed with `--only` of one host. A canary
  v3 that selects a deselected holder of v2 is cancelled before its publication. Within seconds, v2 is current on members that neither
  `--only` has selected. Release 0.3.0 does the same.
- **Cause:** The deselection is stored with the main transfer, which v3 replaces. After the cancellation, the member opened the interrupted
  run as a standby without that notice, and offered it. The first fix stopped only the `Announcer`, and its test failed once under load: an
  `Uplink` also offers its run to a silent parent, and a holder that restarts binds to its planned parents. A third path was a `rollback
  --only` without a verdict, whose sender readmits its suppliers. That notice replaced their stored deselection.
- **Fix:** A member offers an interrupted run neither to neighbours nor to parents once it has adopted a later one, has a deselection, or
  has a later run of that transfer with `--only` in its record. It still repairs and serves the version. A readmission takes effect only
  under a later run, and a supplier keeps its deselection from the run that it has stored.
- **Cost:** A member that holds a cancelled push no longer spreads the interrupted push before it, with or without `--only`.
- **Test:** `tests/process/test_deselection_after_later_commands.py::test_later_canary_changes_no_unselected_member`, and the first two
  tests of `tests/process/test_stopped_push_after_restart.py`, which make the race deterministic and failed in every run without the fix.
